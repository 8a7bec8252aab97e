# After a slow check, a validator left a program that had begun to work again

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** On a starved machine, one validator switched away from a program that had just made two batches.

**Cause.** It decided to switch, waited for the next program's `--check`, and did not decide again.

**What was tried.** In `f3d9d28b`, a check of over a second counted only at a later step, within 20 s. But a check of 4 s passes for a pause, after which the rule waits longer than that.
So a tester saw a validator check again and again, and never upgrade. We undid it, since a needless switch is taken back a turn later.

**Test.** `it_decides_again_after_a_slow_check_and_does_not_repeat_that`, in `crates/node/src/upgrade/upgrader.rs`, is expected to fail.
