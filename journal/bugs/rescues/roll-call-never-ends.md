# The anchor log's roll call could wait for ever during a rescue

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log's folder was moved, and each operator signed a rescue and started their validator again. The log
never took the rescue. Nor could one good disk refill an emptied log after any change of committee.

**Cause.** A signer's running validator answered that it had left its era, which replaced the answer that `rescue sign` had
given. And the log wanted more than f holders for every handover, and refused an answer from a key that the answer itself
did not show to be a validator's.

**Fix.** An answer that only adds a signature on the next rescue keeps the earlier era. A handover that is a batch proves
itself, and shows the keys of others who answer. The guide says to route to the log by `/livez`, since validators must reach
it before it is ready.

**Cost.** None.

**Test.** `a_validator_that_has_signed_the_next_rescue_since_it_answered_still_counts`, in
`crates/anchor/tests/anchor_log/roll_calls.rs`, and `one_good_disk_refills_an_emptied_log_after_a_change_of_committee`, in
`crates/tidemark/tests/disks/logs.rs`.
