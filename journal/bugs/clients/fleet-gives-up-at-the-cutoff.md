# A fleet gave saved votes up at their cutoff

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After an outage of 22 s, four saved votes were in no batch, although three epochs of their late window remained.

**Cause.** Sending and looking up both stopped at the cutoff.

**Fix.** Both go on until the late window ends.

**Cost.** In an outage the error comes four epochs later, and up to five epochs' votes are retried at once. The effect on an overloaded mesh was not measured.

**Tests.** `a_vote_outlasts_the_clients_patience_until_its_late_window_ends`.
