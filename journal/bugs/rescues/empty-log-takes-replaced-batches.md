# An anchor log on an empty folder took batches that a rescue had replaced

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** After a rescue the log was wiped and started without `--handovers`. A validator that had slept through
the rescue reached it first, and the log was then stuck on a dead chain. The same followed the loss of only the log's
handovers.

**Cause.** Replaced batches keep their signatures, and verify for a log that has not heard of the rescue.

**Fix.** A log on an empty or copied folder takes no batch until a quorum has answered its roll call with no later era than
its own. The answers carry handovers, and it learns a rescue that more than f hold. A log that has batches and no file of
handovers does not start.

**Cost.** Without a quorum, an emptied log is filled only if it is given `--handovers`. If it is lost together with the
mesh, the first operators to sign a rescue must sign again.

**Test.** `nor_does_one_that_is_started_on_an_empty_folder_without_the_handovers`, in
`crates/anchor/tests/anchor_log/refills.rs`, and
`an_emptied_log_learns_of_a_rescue_before_it_takes_any_batch_from_one_who_slept_through_it`, in
`crates/anchor/tests/anchor_log/roll_calls.rs`.
