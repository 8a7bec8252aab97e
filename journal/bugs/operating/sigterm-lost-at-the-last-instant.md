# A SIGTERM can be lost in the instant that a process starts afresh after a rescue

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A script sent SIGTERM as soon as a validator logged `starting afresh`. In 12 of 15 runs the validator ran on. No data or answer is affected.

**Cause.** The old program's handler takes the signal, and the program is replaced before it acts on it.

**Fix.** The handler also sets a flag, which `exec` reads. From that moment on, the handler itself ends the process. The kernel gives the signal to the main thread,
which is the one that calls `exec`, and a signal that comes during that call ends the next program.

**Wrong guess.** That the signal must be blocked, or given its default action. [Looking for it just before](sigterm-lost-in-a-restart.md) only narrowed the gap.

**Cost.** One small dependency, `signal-hook`.

**Test.** `nor_does_one_that_is_told_at_the_last_instant`, in `crates/node/src/process.rs`.
