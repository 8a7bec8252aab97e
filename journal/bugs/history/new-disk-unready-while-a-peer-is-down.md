# A new disk failed `/readyz` for as long as any peer was down

**Status:** fixed, but for a liar's claims.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Six of seven validators kept little. The other lost its disk while one peer was down. After 100
epochs it still said `recovering`, although it gave every receipt.

**Cause.** It assumed that the silent peer might hold the only copy of every old batch.

**Fix.** It assumes so for 15 s after it votes, and then says `voting`. If that peer comes back with scarce batches, it
says `recovering` again.

**What was weighed.** Basing `/readyz` on receipts alone would undo [the fix for disks replaced in
turn](disks-replaced-in-turn.md).

**Cost.** A liar that claims batches which nobody has could still keep such a disk `recovering`, until [a later fix](liar-keeps-a-disk-recovering.md).

**Test.** `a_new_disk_stops_waiting_for_a_silent_peer_until_it_is_back`, in `crates/protocol/tests/eras/histories.rs`.
