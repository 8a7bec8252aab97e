# One liar could choose where `batch --follow` began

**Status:** fixed.  **Found by:** a review.

**How it showed.** If only a liar answered at the start, the command began at the liar's batch. That could be so old that nobody kept the next, and the
command then waited for ever.

**Cause.** It took the newest header of any server, so that it could start during an outage.

**Fix.** The header must be the last epoch's, or the anchor log must have no later one, or f + 1 validators in office. Until then the command says why it
waits. It skips nothing, since it goes back over the batches that became final meanwhile.

**Rejected.** Jumping ahead when servers say `not_kept`. Liars can say that too, and the output would have holes.

**Test.** `following_does_not_begin_at_an_old_batch_on_one_validators_word`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
