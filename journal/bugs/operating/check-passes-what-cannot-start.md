# The upgrade's check passed settings with which no program could start

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A renewal left a mismatched certificate. `validator --check` and `upgrade` both passed, and the validator exited at the switch. A short `keep_epochs` and a misspelt peer passed too.

**Cause.** The check had its own list of what to look at, which was shorter than the start's.

**Fix.** Both call `preflight`, which reads the stored handovers without the folder's lock, and so judges the peers' addresses by the same committee.
Settings can also break in the 90 days after a check, so it is repeated just before the switch.

**A wrong guess.** The commit "Make an upgrade's check, readiness and cancellation true" repeated the check on the settings in memory. That missed an edited file, and the second test failed.
The next program now makes the check, as it does the first time.

**Cost.** The switch begins later by the time of one check. The validator votes meanwhile. Whether a port is free is still learned only by a start.

**Test.** `the_check_refuses_the_settings_that_a_start_would` and `settings_that_break_after_the_check_call_the_switch_off`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
