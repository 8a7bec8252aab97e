# An emptied anchor log could say that it was ready, and deny the last batch that it had anchored

**Status:** fixed.  **Found by:** a review.

**How it showed.** One validator gathered the signatures on a batch, anchored it, and stopped. The others had signed it, but did not
have it final. The log then lost its disk, was refilled by them, and answered `not_final` for that batch.

**Cause.** The roll call rests on two quorums sharing an honest validator. But a quorum only *signed* each batch, and validators told the
log how far their batches were *final*.

**Fix.** A validator counts the next batch too once its cutoff has passed, unless it is recovering, is behind or has left its era.

**Cost.** A log that starts while a batch is overdue is not ready until that batch is final, or a quorum has signed a rescue.

**Test.** `an_emptied_log_does_not_deny_a_batch_that_those_who_answered_may_have_signed`, in `crates/tidemark/tests/disks/logs.rs`.
