# The anchor log could anchor a replaced or a rival history

**Status:** fixed.  **Found by:** a review.

**How it showed.** In two ways, each after more than f faults:

1. `--trust-folder`, or its variable, was left in a service's file. A later start, on a snapshot from before a rescue, took the batches that the rescue had replaced.
2. The log's last batch was damaged, and its landmark lost. The log took the next batch of a rival history, and noticed only when it came to mend the damaged one.

**Cause.** Only the manual said that the flag is for one start. And the log checked that link after it had published the batch.

**Fix.** The flag is gone. The operator runs `tidemark vouch`, which names the roll call of the running log, and so [holds for that start only](../../copies.md).
A log with no last hash takes no batch until copies lead back from it to a sound one.

**What was weighed.** Our first fix recorded in the stamp that the flag was spent. A snapshot from before the flag was added had no such record, and the log believed it again.
Mending forwards, from the last sound batch,
would take a copy on its signatures, which a retired committee can forge.

**Cost.** The operator must look up a number, and run a command once the log is up. A log that has lost its last hash anchors nothing until some server
gives it the damaged batches, just as an empty one would not.

**Test.** `the_operators_word_is_not_taken_again_if_it_was_left_in_a_services_file`, `a_rival_history_that_follows_a_damaged_last_batch_is_recorded_and_mends_nothing`
and `a_log_that_lost_its_last_hash_goes_on_once_copies_lead_back_to_a_sound_batch`, in `crates/anchor/tests/anchor_log`.
Beside the first is `nor_on_a_snapshot_from_before_it_was_given`.
