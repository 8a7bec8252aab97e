# An honest peer that read very many small messages slowly lost its link

**Status:** fixed.  **Found by:** a review of the tests that had changed.

**How it showed.** A test had been weakened to let [an earlier fix](liars-link-pins-gigabytes.md) pass. A stream's window holds 140,000 messages of 30 bytes, and the link ended once 15,000 were unread.

**Cause.** Each piece that waits in the QUIC library can keep kilobytes alive, so their number must be limited. But messages waited there whenever the validator was slow to handle them.

**Fix.** While a message waits for the validator, its link reads up to a window's worth ahead, into one buffer of our own. Only a backlog beyond that is left in the library.
The limit on pieces is then about that of the sender's queue of votes, at which the link ends in any case.

**Cost.** Up to 4 MiB more of unread bytes for each of a peer's two streams, in a buffer that may be twice as large.

**Tests.** `a_slow_reader_keeps_its_link_although_a_windows_worth_of_tiny_packets_wait`, in `crates/node/src/peers/tests.rs`, has the pieces of 30 bytes.
`a_sender_that_keeps_a_slow_readers_window_full_is_admitted` has its losses again.
