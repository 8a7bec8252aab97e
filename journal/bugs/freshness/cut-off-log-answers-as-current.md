# An anchor log that no validator could reach answered as if it were current

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators lost their way to the log, and readers kept theirs. Thirty epochs later it said that
the latest batch was 1, that a revoked key was live, and that a project with a hash was `not_agreed`.

**Cause.** The log asked only whether it held all that was ever anchored, which the roll call settles once.

**Fix.** Once its next batch is 10 s overdue, it answers those questions with `recovering`, and ends its streams. It
still serves what it holds, lists its handovers and takes a rescue.

**What was weighed.** A second roll call could tell a paused mesh from one that is out of reach. But a paused mesh
seldom has the quorum to answer it.

Our first rule had only the 10 s, which would have cut readers off in every epoch if agreements took 15 s. So while
batches keep coming, the log allows six epochs more.

**Cost.** In a pause of the mesh, the log names no latest batch and gives no registry, like a validator.
`last_unconfirmed` has its last epoch. It now needs a right clock.

**Test.** `an_overdue_log_calls_nothing_current_and_still_serves_a_rescue`, in
`crates/anchor/tests/anchor_log/overdue.rs`.
