# Liars that fill their lanes while a validator is away make resuming take minutes

**Status:** open.  **Found by:** a review.

**How it showed.** Eight liars filled their lanes with replays in three epochs, while one honest validator was cut off, and never voted.
After the healing the mesh took 55 to 273 s to resume. The promise is 24 s.

**Cause.** The lanes take 14 s on the returning validator's link. Answers queue there, its pulls time out, and it asks f + 1 holders for copies.

**What was tried.** Putting off every timeout whenever a full answer came gave 17 s in the plainest case. But it gave 135 s when senders share
the link, and let liars that trickle their answers raise the lag from 0.47 s to 7.3 s with no partition at all. It was taken out.

**Test.** Those in `crates/protocol/tests/stalls/full_lanes.rs` and `trickles.rs`.
