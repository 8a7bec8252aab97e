# A caller with no key could exhaust a validator's memory through the peer port

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** 24 calls sent 1.5 GB of datagrams, each with one byte of a handshake out of order. The validator kept them all,
and with 2 GB it aborted within 11 s.

**Cause.** The QUIC library copies each read of the socket into one buffer. A byte that must wait keeps that buffer alive, but counts
only as its packet's payload. We limited a call's time, and not what it sent.

**Fix.** [`packets.rs`](../../../crates/node/src/peers/packets.rs) hands the library one packet at a time, and drops oversized datagrams and tokens. That holds
for links and for our own calls too. Until a call is a link, it may send 256 pieces of data and 512 packets.

**Cost.** One more copy of each packet. A call's first packet must be padded within itself, as every validator's is.

**Test.** Those in `crates/node/src/peers/hoarding.rs`.

**Wrong guess.** A limit on each call's bytes seemed enough. But the kernel joins datagrams, so a call keeps alive bytes that were not sent to it.

We also suspected, by reading, that a liar could abuse the library's compaction of a stream. [It could](liars-link-pins-gigabytes.md).
