# One liar, or a stranger, could halt the mesh with 3 Mbit/s to each validator

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A caller left 1,000 one-byte pieces of a stream behind gaps, and then sent packets of 1,280 more. While it did, none of 30 votes
got a receipt, and no batch was made. `30db6329` has it too.

**Cause.** The QUIC library counts each piece as its whole packet, and sorts and copies all waiting pieces whenever that comes to 32 KiB. So one packet
caused 200 sorts, on the thread that all links share. Our limits counted only what was read, or looked after the work was done.

**Fix.** [`screen.rs`](../../../crates/node/src/peers/screen.rs) sees each packet as it is decrypted, in every phase of every call that we make or answer.
One with over 64 pieces ends its connection before the library reads it.

**What else we weighed.** The library has no setting for this, and no newer release. A patched copy of it would be ours to maintain. Rationing each connection's time
acts only after a packet has cost its 200 sorts, and a stranger can call again. Dropping the packet would stall an honest link for good, in the rare case that it sent one.

**Cost.** One more walk over each packet's frames. A validator that makes good over 62 separate losses in one packet loses that connection, and calls again.

**Test.** `tests/known/tiny-frames-halt-the-mesh.js`, and those in `frames.rs` and `clutter.rs`. We also tried full packets with exactly 64 pieces, at 8 Mbit/s from a liar and 32 from strangers.
All 30 votes had their receipts in time.
