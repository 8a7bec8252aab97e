# A quorum of retired keys can forge its own era

**Status:** open.  **Found by:** a review.

**How it shows.** Its forged batches and receipts verify. While the log is down, it can also pause a validator that has not seen the handover anchored.

**Cause.** A quorum's signatures are what makes a batch final, and nothing in them shows when they were made.

**Why it stays open.** A reader who lacks the real batch [sees what it would if the forgery were real](../../what-cannot-be-known.md#readers). One that reaches the log could compare each old header with the log's. The libraries do not, and we have not tried that.

**What to do.** Destroy retired keys, and read old batches from the log.

**Test.** `retired_keys_cannot_forge_a_batch_of_their_own_era`, in `crates/protocol/tests/eras/unknowable.rs`, is expected to fail.
