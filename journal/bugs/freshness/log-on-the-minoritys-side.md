# A validator that was cut off together with the anchor log denied final batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The other three validators went on without it and the log. It said `not_final` of their batches for as long as
the cut lasted.

**Cause.** A validator without a quorum took being level with the log for proof that the whole mesh had paused.

**Fix.** It must also hear f peers that lack the next batch. No quorum can be at work without one of those f + 1.

**Cost.** With at most f validators running, only the anchor log names the latest batch.

**Test.** `being_level_with_the_anchor_log_is_not_enough_for_one_that_hears_no_peer`, in
`crates/protocol/tests/eras/histories.rs`.
