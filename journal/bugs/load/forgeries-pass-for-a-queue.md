# On a slow validator, a burst of forgeries got honest requests refused

**Status:** fixed.  **Found by:** [the test of hostile clients](../tests/hostile-test-measures-its-neighbours.md), on a machine that was short of processors.

**How it showed.** About a second into a flood of forgeries, a few honest requests got `busy`, with retry times of 2.8 and 3.8 s. They counted as `too_many_waiting`.
In the worst run that was 13% of the requests in 3 s. Those clients stated no wait, and asked only once. Clients that fail over got over 99.9% of their receipts.

**Cause.** The common fund lets strangers bring in 4,096 submissions at once. If one parcel was slow just then, the window narrowed, and the desk foretold their queue as if each needed a certificate.
[Checking signatures before anything queues](../../one-queue.md) cut that to one beat, but a request in that beat was still refused.

**Fix.** The forecast leaves out as many unchecked submissions as the fund can lend. We did not leave out all: when the workers are the bottleneck, the unchecked ones are the queue.

**Cost.** Up to 4,096 genuine submissions that come in one beat behind a narrow window are refused when their wait ends, and not at once.

**Test.** `nor_do_they_keep_out_a_request_meanwhile`, in `crates/protocol/src/epoch/tests/room.rs`, which was an expected failure.
