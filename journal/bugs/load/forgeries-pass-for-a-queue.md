# On a slow validator, a burst of forgeries gets honest requests refused

**Status:** open, for lack of time.  **Found by:** [the test of hostile clients](../tests/hostile-test-measures-its-neighbours.md), on a machine that was short of processors.

**How it showed.** About a second into a flood of forgeries, a few honest requests got `busy`, with retry times of 2.8 and 3.8 s. They counted as `too_many_waiting`.
In the worst run that was 13% of the requests in 3 s. Those clients stated no wait, and asked only once. Clients that fail over got over 99.9% of their receipts.

**Cause.** The common fund lets strangers bring in 4,096 submissions at once. If one parcel is slow just then, the window narrows, and they wait in the room unchecked.
The desk foretells their queue as if each needed a certificate, though forgeries leave in a few beats. That queue is longer than the default wait.

**What a fix needs.** The desk cannot know a forgery until it has checked it. It would have to check what waits in the room, which spends work that an overload cannot spare, or go by the share of forgeries in its latest checks, which a stranger can steer.

**Test.** `nor_do_they_keep_out_a_request_meanwhile`, in `crates/protocol/src/epoch/tests/room.rs`, is an expected failure.
