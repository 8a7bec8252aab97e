# A SIGTERM can be lost in the instant that a process starts afresh after a rescue

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** A script sent SIGTERM as soon as a validator logged `starting afresh`. In 12 of 15 runs the validator ran on. No data or answer is affected.

**Cause.** The old program's handler takes the signal, and the program is replaced before it acts on it.

**What was tried.** The process [looks for the signal just before](sigterm-lost-in-a-restart.md), which leaves only that instant. To close it, the signal
must be blocked or given its default action first. That takes `unsafe` code, which we forbid, or a new dependency.

**Test.** `nor_does_one_that_is_told_at_the_last_instant`, in `crates/node/src/process.rs`, is expected to fail.
