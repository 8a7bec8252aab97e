# SIGHUP killed a validator that was replacing its program

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A reload of the certificate, during an upgrade's switch, ended the validator.

**Cause.** `exec` gives every caught signal its default action again, until the next program has set its handler.

**Fix.** The signal is blocked across `exec`, and the next program unblocks it once it has a handler. `30db6329` would never unblock it,
but no upgrade [comes from that release](old-rule-gives-up.md) any more.

**Tests.** `a_process_that_has_just_started_afresh_survives_a_hangup_and_hears_later_ones`, in `crates/node/src/process.rs`, and `a_hangup_during_a_switch_does_not_kill_the_validator`, in `upgrade/upgrader.rs`.
