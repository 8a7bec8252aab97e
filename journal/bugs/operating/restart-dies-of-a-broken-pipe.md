# A process that is starting afresh after a rescue can die of a broken pipe

**Status:** open.  **Found by:** a review.

**How it showed.** Only in the test below. If the thread that writes the log finds its pipe closed in the instant before the program is replaced, the process dies of SIGPIPE.
To the disk and the peers that is a crash, so it costs only time, and our service files start it again.

**Cause.** The standard library's `exec` first gives SIGPIPE its default action, which is to kill the whole process.

**What was tried.** [The API's threads are now stopped first](sigpipe-on-starting-afresh.md), so clients can no longer cause it. The log's thread still runs.
Leaving that signal alone takes `unsafe` code, which we forbid, or a new dependency such as `nix`.

**Test.** `a_process_that_is_starting_afresh_does_not_die_of_a_broken_pipe`, in `crates/node/src/process.rs`.
