# One rescue can happen twice

**Status:** open.  **Found by:** a review.

**How it shows.** The log and a quorum's key folders go back to before a rescue. It is signed again, and an epoch has two batches that both verify.

**Cause.** Nothing that the signers hold or hear is later than the backups.

**Why it stays open.** They [see what they did the first time](../../what-cannot-be-known.md#restored-machines). If a server in reach proves the first rescue, [they now refuse](rescue-repeated-beside-its-proof.md).

**What to do.** Back up each key folder and the log's spare handovers again after a rescue.

**Test.** `a_rescue_happens_once_although_the_log_and_every_machine_go_back_to_before_it`, in `crates/protocol/tests/eras/unknowable.rs`, is expected to fail.
