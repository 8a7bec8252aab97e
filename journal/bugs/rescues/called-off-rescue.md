# A rescue that was called off could be given to an anchor log that was being refilled

**Status:** fixed.  **Found by:** a review.

**How it showed.** Someone kept the signatures, filled a wiped log up to the rescue's header, and offered it. The log took
it, and validators erased anchored batches on its word.

**Cause.** The signatures stay good for ever, and the log took any rescue that went on from its last batch.

**Fix.** The log takes a new rescue only when it is ready, and so only at the end of the chain that a quorum knows.
Validators also doubt a rescue that replaces what they saw anchored, or that they signed and are no longer bound by, until
they see a header from its era.

**Cost.** None in a real rescue, since `rescue sign` answers the roll call.

**Test.** `a_log_that_is_half_refilled_takes_no_rescue_that_was_called_off`, in
`crates/anchor/tests/anchor_log/roll_calls.rs`, and
`a_rescue_that_was_called_off_cannot_be_given_to_an_anchor_log_that_is_being_refilled`, in
`crates/tidemark/tests/disks/rewinds.rs`.
