# A newcomer on a very slow link could not sign its handover

**Status:** fixed.  **Found by:** a tester's script, on real processes.

**How it showed.** Four newcomers reached the founders at 12 kB/s for each connection, with epochs of 500 ms. They stayed about ten epochs behind and fetched no old batch,
so `amend sign` kept saying to let them catch up. No release had this bug.

**Cause.** Since [our fix for false denials](../freshness/final-batch-is-denied.md), in `b44339e1`, a process asks for a server's status before each run of new batches.
The status lists the last 50 epochs, and was much larger than the batches themselves.

We first blamed [an observer's further request](../freshness/ready-observer-refuses.md), in `bb829eb7`, but that is made only while a read waits.

**Fix.** Servers that poll each other ask for [a brief status](../operating/seatless-cannot-follow-the-last-release.md), which leaves out the epochs and the peers.

**Cost.** One more header. An older server ignores it, and sends everything.

**Test.** `learning_that_a_server_has_no_new_batch_takes_under_two_kilobytes`, in `crates/node/src/api/tests/polling.rs`.
