# SIGHUP killed a validator that was replacing its program

**Status:** fixed, but for a switch from or to `30db6329`.  **Found by:** a tester on real processes.

**How it showed.** A reload of the certificate, during an upgrade's switch, ended the validator.

**Cause.** `exec` gives every caught signal its default action again, until the next program has set its handler.

**Fix.** The signal is blocked across `exec`, and the next program unblocks it once it has a handler. A copy of `30db6329` would never unblock it, and so never
reload. A hand-over to that release, or by it, therefore still has the gap.

Ignoring the signal across `exec` would close the gap on the way to that release, but takes `unsafe` code, which our crates forbid. Nothing can close it on the way from it.

**Tests.** `a_process_that_has_just_started_afresh_survives_a_hangup_and_hears_later_ones`, in `crates/node/src/process.rs`, and `a_hangup_during_a_switch_does_not_kill_the_validator`, in `upgrade/upgrader.rs`.
There `nor_does_one_during_a_switch_to_a_release_with_long_turns` is expected to fail.
