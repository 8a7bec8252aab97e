# One liar could take 3 GB of a validator's memory by sending it 19 MB

**Status:** fixed.  **Found by:** a tester on real processes, after a review had suspected it.

**How it showed.** A liar left 960 pieces behind gaps in each stream of its link. In each round it lengthened one, and made the library compact them.
The validator went from 33 to 3,228 MB. `30db6329` has it too.

**Cause.** Compacting copies all the small pieces into one new buffer. The piece that has grown large is not copied again, so it keeps that whole buffer alive.

**Fix.** [`clutter.rs`](../../../crates/node/src/peers/clutter.rs) counts the pieces that a stream has been sent and has not been read past.
Each can cause only so much copying. A connection ends once that could pass 64 MiB, which takes about 15,000 pieces.

**Wrong guesses.** [The limit on a packet's pieces](tiny-frames-halt-the-mesh.md) stops the tester's script, but not the attack: with 63 pieces in a packet it took 604 MB for 28 MB.
A limit on gaps alone would have to be lower than a lossy link needs. `e00562e1` scaled the count by the pieces that came out of order,
to spare slow readers. A tester then took 300 MB with a single gap, since short pieces between long ones are never merged.

**Cost.** At first, a validator that left 15,000 small messages unread lost that link. [That is fixed](slow-reader-loses-its-link.md).
By that bound, eight liars may still take 512 MiB together. The attack with 63 pieces in a packet now takes 48 MB.

**Test.** `tests/known/liars-link-pins-gigabytes.js`, which sends 63 pieces in a packet, `tests/known/pieces-in-order-still-pin-memory.js`, and those in `clutter.rs`.
