# A validator without a quorum denied a batch that became final elsewhere just as the mesh split

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Four validators split in halves just as one had gathered the signatures on a batch, and before it had anchored it. A
validator on the log's side said `no_quorum`, but also `not_final` of that batch. Nobody was faulty, and nothing was lost.

**Cause.** It takes [the log and f peers that lack the next batch](log-on-the-minoritys-side.md) for proof that no quorum can make it.
But they may have signed it already.

**Fix.** Heartbeats say whether their sender has signed its next batch. Such a peer does not count, and a validator that has signed it tells
readers `recovering` until it has a quorum again.

**Cost.** One byte in each heartbeat. In an outage that begins while a batch is being signed, only the anchor log names the latest batch,
nothing is called pending, and observers say `behind`.

**Test.** `a_validator_without_a_quorum_does_not_deny_a_batch_that_it_has_signed` and the next, in `crates/protocol/tests/eras/histories.rs`.
