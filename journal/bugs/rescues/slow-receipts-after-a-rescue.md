# The first receipt after a rescue took over two epochs

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** About 14 seeds in a million failed with the first receipt just over 12 s after a rescue. After a
rescue that came at once, receipts took three epochs.

**Cause.** Three waits added up. Validators waited a whole epoch for surviving parcels, and began only when the reopened
epoch had ended. The desk then waited for its next beat, which tight limits put up to an epoch away. And it packed no
further ahead than the next epoch, which might be reopened too.

**Fix.** The wait begins when the validator starts, and ends as soon as it holds all that every validator has reported.
The desk beats at once when its lane opens, and packs into the first epoch that is not reopened.

**Cost.** A new message between validators, `Kept`. A vote for a reopened epoch is still listed as late: that epoch's
receipts are checked in the era that first opened it, whose lanes a lost disk could only fork.

**Test.** `receipts_flow_within_two_epochs_of_a_quick_rescue`,
`receipts_flow_as_soon_as_the_first_reopened_epoch_is_final` and
`the_first_submission_after_a_rescue_does_not_wait_for_the_next_beat`, in `crates/protocol/tests/eras/aftermath.rs`.
