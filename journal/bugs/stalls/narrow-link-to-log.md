# A backlog never got through a slow link to the anchor log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With 25 validators, 1,500 batches to send and 5 Mbit/s into the log, it took one offer and then nothing.

**Cause.** Every validator sent the same megabyte at once, gave up after 8 s, and sent it again.

**Fix.** An offer is halved after each one that fails, and grows by an eighth each time that the log moves on.

**Cost.** It is still slow, since all validators upload the same batches.

**Test.** `an_anchor_log_is_refilled_over_a_link_that_cannot_carry_a_full_offer_in_time`, in
`crates/tidemark/tests/disks/narrow.rs`.
