# A client that started from a newcomer's URL could not find the committee without the log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With every founder gone and the log down, it could neither submit nor read, although the given
validator had just answered.

**Cause.** It took the founders' URLs from that validator, and never asked it for handovers.

**Fix.** It asks, as it connects.

**Cost.** One more request.

**Test.** `a_client_learns_the_committee_from_the_validator_that_it_starts_from`, in
`crates/client/tests/hostile/eras.rs` and `clients/python/tests/test_one_liar_more.py`.
