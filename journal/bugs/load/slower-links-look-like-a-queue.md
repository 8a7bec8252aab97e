# When every link slows down at once, every validator is busy for a moment

**Status:** open.  **Found by:** the second outside checker, and then the simulator.

**How it showed.** Seven validators had their share of the rated load when every link became 750 ms slower, each way. All seven then refused copies as `busy`: 805 requests,
over as much as 2.2 s. Every vote was counted, and had its receipt within 3 s.

**Cause.** The first slow certificate comes before heartbeats have measured the new round trip. So the window takes the delay for a queue, and narrows. It then widens only once in each round trip.

**What was tried.** The window can open again when its goal has doubled since the last certificate, and is over 1.5 s. That leaves 328 refusals, over 0.5 s at most.
They come before any heartbeat has made the whole slower trip. [It is not adopted yet](../../stretched-links.md#what-we-changed), since an overload can slow heartbeats too.

A parcel that set out with little in flight could be forbidden to narrow the window. But in a wave such a parcel may be the first sign of other lanes' queues, so we did not try it.

**Tests,** in `crates/sim/tests/sim/refusals.rs`. `nor_can_links_that_all_slow_down_at_once` forbids a quorum to refuse at all, and fails.
`a_quorum_is_busy_only_in_an_overload` forbids it to refuse for 2.4 s, as the check of [proven jams](../../waiting-room.md) did. It passes.
Unlike the outside check of that name, it sees the refusals of the whole load, and excuses none.
