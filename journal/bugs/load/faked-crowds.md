# Liars slow receipts by faking crowds for their clients

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** Eight liars passed their clients' submissions to every validator. Over 25 epochs the receipt p99 was 864 ms, against a target of 500.

**Cause.** Those submitters then seem to ask many validators at once, so their later submissions wait for another lane's copy, which never comes.

**What was tried.** A crowd of any size now needs a trial, which brings the p99 to about 640 ms. Forgetting a crowd as soon as it has kept a
submission waiting in vain changed nothing, since each validator must find that out for itself. A validator cannot tell a liar's copy from the client's own.
Only clients that do not say `sole` are affected.

Raising `TRIAL_COST` from 256 to 1,024 brought the p99 to 306 ms in one run, and left the copies of honest crowds as they were with 3,000 submitters.
But [a quiet network](unnamed-crowd-multiplies-copies.md) would wait four times as long for its first trial. That makes a worse bug worse, so we left it.

**Fix.** [Crowds are no longer learned](../../crowds.md), so there is nothing to teach.

**Test.** `crowds_that_liars_make_up_do_not_slow_more_and_more_receipts`, in `crates/sim/tests/sim/intake.rs`.
