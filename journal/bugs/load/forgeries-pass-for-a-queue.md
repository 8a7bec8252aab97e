# On a slow validator, a burst of forgeries gets honest requests refused

**Status:** eased.  **Found by:** [the test of hostile clients](../tests/hostile-test-measures-its-neighbours.md), on a machine that was short of processors.

**How it showed.** About a second into a flood of forgeries, a few honest requests got `busy`, with retry times of 2.8 and 3.8 s. They counted as `too_many_waiting`.
In the worst run that was 13% of the requests in 3 s. Those clients stated no wait, and asked only once. Clients that fail over got over 99.9% of their receipts.

**Cause.** The common fund lets strangers bring in 4,096 submissions at once. If one parcel is slow just then, the window narrows, and they wait in the room unchecked.
The desk foretells their queue as if each needed a certificate, though forgeries leave in a few beats. That queue is longer than the default wait.

**What was done.** [Signatures are now checked before anything queues](../../one-queue.md), so forgeries count for one beat at most, however narrow the window is.
A request that comes in that beat can still be refused.

**Test.** `nor_do_they_keep_out_a_request_meanwhile`, in `crates/protocol/src/epoch/tests/room.rs`, is an expected failure.
`forgeries_are_gone_after_one_beat_although_the_window_is_full` shows the gain.
