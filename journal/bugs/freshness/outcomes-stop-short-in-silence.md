# `/v1/outcomes` passed off a batch that it could not read as not final

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator's copy of an anchored batch was damaged, or lacked its entries. Its proofs stopped before that batch, which is how this route says `pending`.

**Cause.** It checked only that it held the claims' own epoch.

**Fix.** If the proofs do not reach a final batch that was asked for, it answers `entries_lost` or `recovering`.

**Cost.** The proofs for the other claims in that request are not given either. Both clients had no use for such a reply.

**Test.** `a_batch_whose_entries_are_lost_does_not_pass_for_one_that_is_not_final`, in `crates/node/src/api/tests/outcomes.rs`.
