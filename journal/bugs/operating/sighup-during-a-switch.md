# SIGHUP killed a validator that was replacing its program

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A reload of the certificate, during an upgrade's switch, ended the validator.

**Cause.** `exec` gives every caught signal its default action again, until the next program has set its handler.

**Fix.** The signal is blocked across `exec`, and the next program unblocks it once it has a handler. A copy of `30db6329` would never unblock it, and so never
reload. A hand-over to that release, or by it, therefore still has the gap.

**Test.** `a_process_that_has_just_started_afresh_survives_a_hangup_and_hears_later_ones`, in `crates/node/src/process.rs`.
