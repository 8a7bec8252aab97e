# A quorum of retired keys can forge its own era

**Status:** fixed for readers that have heard of the handover.  **Found by:** a review.

**How it shows.** Its forged batches and receipts verify. While the log is down, it can also pause a validator that has not seen the handover anchored.

**Cause.** A quorum's signatures are what makes a batch final, and nothing in them shows when they were made.

**Fix.** The clients, and `verify`, believe such a header [as validators do](../../readers-and-rescues.md#retired-committees): only if the anchor log or f + 1 validators in office give the same, or a header that they believe follows it.

**What is left.** The signatures themselves still verify. So an offline check is fooled, as is a reader who has heard of no handover, and a forged receipt looks like a broken promise. The pause remains too. Destroy retired keys.

**Test.** `retired_keys_cannot_forge_a_batch_of_their_own_era_for_a_reader`, and its twin in TypeScript. `retired_keys_cannot_forge_a_batch_of_their_own_era`, which checks only signatures, is expected to fail.
