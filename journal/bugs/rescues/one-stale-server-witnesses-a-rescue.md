# One stale server passed for f + 1 witnesses of a rescue

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log and one validator went down together. The other three made 12 more batches, and were lost.
They signed with old key folders while the first was running, and the rescue replaced those batches unasked.

**Cause.** In [our check](rescue-with-old-key-folders-is-silent.md), which was never released, a signer was sure if any
server in reach had got as far as the log. We had allowed that to spare operators a flag.

**Fix.** Only a signer's own memory counts.

**Cost.** Signers with old key folders must give `--give-up-before` even if an observer has supplied every batch.

**Test.** `a_rescue_keeps_the_final_batches_of_a_running_validator_that_cannot_anchor_them`, in
`crates/tidemark/tests/disks/rewinds.rs`.
