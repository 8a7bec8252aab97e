# A rescue replaced final batches whose copies were merely out of reach

**Status:** fixed, but for a last batch that no honest signer held.  **Found by:** the outside check.

**How it showed.** The signers gave `--give-up-before`, and a disk that was only cut off then returned. Its batches had been replaced, and their receipts broken.

**Cause.** The signers had seen those batches final themselves, but their key folders recorded only that fact.

**A wrong guess.** We thought that no fix was possible, since the signers cannot tell a lost disk from a silent one. They need not tell, if they have the batches.

**Fix.** [The key folder keeps every unanchored batch](../../held-batches.md), and no flag replaces a batch of which a signer has a copy. That page gives the cost.

**What is left.** A batch that was final only at absent validators or liars, and so has no successor. [It cannot be kept](../../what-cannot-be-known.md#a-rescue-is-a-choice). But its epoch is [given up](../../given-up-epochs.md), so nothing contradicts its results.

**Test.** `a_rescue_keeps_the_final_batches_of_a_disk_that_is_out_of_reach`, in `crates/protocol/tests/eras/holding.rs`, and `one_key_folder_saves_every_batch_that_its_validator_has_shown` on real processes.
`and_a_last_batch_that_was_final_only_there` is expected to fail.
