# A process that is starting afresh after a rescue could die of a broken pipe

**Status:** fixed.  **Found by:** a review.

**How it showed.** Only in the test below. If the thread that writes the log finds its pipe closed in the instant before the program is replaced, the process dies of SIGPIPE.
To the disk and the peers that is a crash, so it costs only time, and our service files start it again.

**Cause.** The standard library's `exec` first gives SIGPIPE its default action, which is to kill the whole process.

**What was tried.** [Stopping the API's threads first](sigpipe-on-starting-afresh.md) kept clients from causing it, but the log's thread still ran.

**Fix.** We call `execv` through `nix`, which leaves that signal alone. So the API's threads need no longer be stopped.

**Cost.** One more dependency.

**Test.** `a_process_that_is_starting_afresh_does_not_die_of_a_broken_pipe`, in `crates/node/src/process.rs`.
