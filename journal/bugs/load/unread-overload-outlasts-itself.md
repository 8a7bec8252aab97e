# An overload that validators cannot read spoils the epochs after it

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** Seven simulated validators get twice the requests that they can read, for two epochs. The next two, of a light load, count nothing. The third counts 89%, and the fourth all.
The simulator reads every request at its full cost, so it overstates this. Seven real validators on one core got 2.2 times what they could count, for three epochs. The next counted 85%, and the one after was normal.

**Cause.** The excess waits in the sockets, in order, and refusing a request costs nearly as much as serving it. [An earlier page](../../unread-overload.md) has a dozen trials.

**What was tried since.** `0eced1b8`, on the branch `attempt/close-stale-connections`, closes a connection whose backlog has stood for 3 s, or for 6. At about four times the capacity, the unread bytes still reached 55 MB, against 54 without it, since clients send again on new connections.
All three meshes counted nothing in the next three epochs. But their load ran many seconds late on a busy machine, so that trial settles little.

**Test.** `so_it_is_after_an_overload_that_the_validators_cannot_read`, in `crates/sim/tests/sim/intake.rs`, is an expected failure.
