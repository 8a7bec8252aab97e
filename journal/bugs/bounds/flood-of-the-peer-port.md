# A flood of the peer port dropped peers' packets

**Status:** fixed.  **Found by:** a review.

**How it showed.** Packets that came faster than a validator read them filled its socket's queue. The kernel then dropped peers' packets too, and new links came up slowly or not at all.
On real processes, one stranger's script made a link lose 49% of its packets.

**Cause.** Peers and strangers shared one socket.

**Fix.** [Each peer has a socket of its own](../../inlets.md) on the same port, which only its key can reach. The same flood now costs the link no packet.

**Cost.** Four bytes in each packet, and a socket for each peer.

**Tests.** `strangers_packets_leave_room_for_a_peers`, in `crates/node/src/peers/tests.rs`, those in `floods.rs` beside it, and `tests/known/flood-cuts-the-links.py`.
