# An idle validator said `busy` on a connection that was opened ahead of time

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A client connected, waited 1.5 s, and sent 20 votes in one write. All got `busy`, if a cutoff had passed meanwhile or the pause was longer than the stated wait.

**Cause.** A new connection's backlog was dated from when it was queued to be accepted, so the client's silence counted as time spent unread.

**Fix.** If nothing is waiting when a connection is accepted, its backlog is dated from its first byte.

**Cost.** One more system call for each connection.

**Test.** `the_silence_of_a_connection_that_was_opened_ahead_of_time_is_no_backlog`, in `crates/http/tests/honest_clients.rs`.
