# A validator without a quorum can deny one batch that became final elsewhere just as the mesh split

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** Four validators split in halves just as one had gathered the signatures on a batch, and before it had anchored it. A
validator on the log's side said `no_quorum`, but also `not_final` of that batch. Nobody was faulty, and nothing is lost.

**Cause.** It takes [the log and f peers that lack the next batch](bug-log-on-the-minoritys-side.md) for proof that no quorum can make it.
But they may have signed it already.

**What was tried.** Nothing in the code. The likely cure is to refuse readers if this validator has signed the next batch, and not to count a
peer that has. Heartbeats do not say that yet. And an outage that begins while a batch is being signed would then stop readers and observers
until it ends, although that batch is seldom final anywhere.

**Test.** `a_validator_without_a_quorum_does_not_deny_a_batch_that_it_has_signed`, in `crates/protocol/tests/eras/histories.rs`.
