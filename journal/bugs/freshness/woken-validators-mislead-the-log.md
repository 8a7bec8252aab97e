# Validators that had just woken made an emptied anchor log deny a batch that it had anchored

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One validator gathered the signatures on a batch, anchored it, and stopped. The log lost its disk. The other three were paused for 2 s,
and could not reach each other. They answered the log's roll call as they woke, and it said `ready`, and `not_final` of that batch.

**Cause.** A validator [counts the batch that it may have signed](log-denies-a-batch-that-one-had-final.md), but did not while it was `behind`.
It says that after every pause, whatever it has signed.

**Fix.** That exception is gone. It also counts a batch that it knows it has signed, although its own clock has yet to reach the cutoff.

**Cost.** None. A validator that really is behind names a batch that is final already.

**Test.** `nor_if_they_answer_just_after_a_pause`, in `crates/tidemark/tests/disks/logs.rs`. For the clock,
`a_roll_call_is_told_of_a_signed_batch_whose_cutoff_our_own_clock_has_not_reached`, in `crates/node/src/api/tests/readiness.rs`.
