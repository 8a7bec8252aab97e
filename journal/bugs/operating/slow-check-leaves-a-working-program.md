# After a slow check, a validator left a program that had begun to work again

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** On a starved machine, one validator switched away from a program that had just made two batches.

**Cause.** It decided to switch, waited for the next program's `--check`, and did not decide again.

**Fix.** A check that takes over a second counts only at a later step, within 20 s.

**Cost.** Such a switch comes 50 ms later, or a few seconds if the check was long enough to pass for a pause.

**Test.** `it_decides_again_after_a_slow_check_and_does_not_repeat_that`, in `crates/node/src/upgrade/upgrader.rs`.
