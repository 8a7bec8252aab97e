# A restarted validator, or a newcomer, knows of no submitter's debt

**Status:** open, for lack of time.  **Found by:** a review of [an earlier fix](../handovers/handover-forgives-debts.md).

**How it showed.** In a scripted mesh, a key in debt was refused by one validator, and served by another that had just restarted.

**Cause.** Debts are kept only in memory, and charged only for the epochs that a validator has had open.

The key gains one allowance in each epoch from each such validator, as it could from a liar. The others charge it for those too.

**What a fix needs.** A debt can last 24 epochs or more, and a start reads only the last four batches. So debts must be stored, or be part of a batch's header.

**Test.** `nor_does_a_restart`, in `crates/protocol/tests/eras/debts.rs`, is an expected failure.
