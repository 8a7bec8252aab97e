# A flood of the peer port drops peers' packets

**Status:** open.  **Found by:** a review.

**How it shows.** Packets that come faster than a validator reads them fill its socket's queue. The kernel then drops peers' packets too, and new links come up slowly or not at all.

**Cause.** Peers and strangers share one socket.

**What was tried.** Nothing in code. A connected socket for each link would protect those that are up, though not from forged addresses or a full uplink.

**Test.** `strangers_packets_leave_room_for_a_peers`, in `crates/node/src/peers/tests.rs`, is expected to fail.
