# A validator without a quorum denied final batches on the word of a peer that had lost its disk

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One of four validators and the anchor log missed five batches, and the other three then crashed. One came back on an
empty disk. The first validator then said `not_final` of those batches.

**Cause.** It takes [f peers that lack the next batch](log-on-the-minoritys-side.md) for proof that the mesh has paused, and counted
peers that might have lost it.

**Fix.** Only peers that are serving count. They have shown a quorum that their disks are whole.

**Cost.** A peer that has restarted during an outage does not count either, so then only the anchor log may name the latest batch.

**Test.** `a_peer_that_has_lost_its_disk_does_not_show_that_the_mesh_has_paused`, in `crates/protocol/tests/eras/histories.rs`.
