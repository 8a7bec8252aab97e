# Votes that had left the waiting room had no deadline

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** In a wave at a quiet validator, bundles of six with `Tidemark-Wait: 0` were kept for up to 3.5 s, and none was told `busy`.

**Cause.** Waits were enforced only in the room, and only if they were stated. The packer has limits of its own, and what it left over waited unwatched, even past the cutoff.

**Fix.** The deadline belongs to the bundle, and is applied in the room and after every packing. It is 2.4 s if none is stated. The same wave is now answered within 0.75 s.
A rescue's orphans have no deadline, nor has a bundle that a parcel has held. Time that is given to a crowd does not count.

We first refused at once whatever the closing parcel left out. In a simulated rush that refused 10 votes which the next beat would have packed, so the cutoff has the same 400 ms of slack as a wait.
We did not count their age as a queue, since a few greedy keys could then shut everyone out.

**Cost.** Such a bundle gets `busy`, and must go to another validator. A client that states no wait gets `busy` after 2.8 s, where it may have got a receipt later.
So may a new connection that states a long wait, if it was moved to the other line and that proves over twice as long as foretold.

**Test.** `a_vote_that_the_lane_has_no_room_for_is_refused_soon_after_its_wait_or_its_cutoff`, in `crates/protocol/src/epoch/tests/leftovers.rs`, and
`a_request_that_states_no_wait_leaves_the_room_when_the_default_is_over`, in `crates/protocol/src/epoch/tests/room.rs`.
