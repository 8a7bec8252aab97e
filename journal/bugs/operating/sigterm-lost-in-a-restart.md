# A process that was starting afresh after a rescue ignored SIGTERM

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator was told to stop just after it had learned of a rescue. It restarted itself, and ran on.

**Cause.** The driver's thread replaced the program, although the main thread had taken the signal and was waiting for it.

**Fix.** The main thread replaces the program, and looks for the signal just before.

A signal that came after that last look [could still be lost](sigterm-lost-at-the-last-instant.md).

**Test.** `a_process_that_is_told_to_stop_does_not_start_afresh_for_a_rescue`, in `crates/node/src/process.rs`.
