# A relay stalled if its endpoint had no `eth_feeHistory`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Such an endpoint lost transactions for 70 blocks, and the relay never posted again.

**Cause.** [Our check before the last bid](relay-tips-its-whole-cap.md), which was never released, ended the round if that call failed, before the transaction was sent again.

**Fix.** The relay then goes by the suggested tip alone. A review then found that an endpoint which always calls that method over its limit still cost 90 s for each
such bid. The relay now asks only twice, a second apart.

**Test.** "that holds with an endpoint that has no history of fees", in `contracts/test/relay.test.js`, and `a_history_of_fees_that_is_always_over_the_limit_is_asked_for_only_twice`.
