# After a slow check, a validator left a program that had begun to work again

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** On a starved machine, one validator switched away from a program that had just made two batches.

**Cause.** It decided to switch, waited for the next program's `--check`, and did not decide again.

**What failed.** In `f3d9d28b`, a check of over a second counted only at a later step, within 20 s. But a check of 4 s passes for a pause, after which the rule waits longer than that.
So a tester saw a validator check again and again, and never upgrade. We undid it.

**Fix.** Every check counts only at a later step, and a pass counts for 12 epochs and 20 s, which outlasts that wait.

**Cost.** A switch comes one look later, which is 50 ms, or a second without a seat. After a check of over 4 s it may come a turn later.

**Test.** `it_decides_again_after_a_slow_check_and_does_not_repeat_that`.
