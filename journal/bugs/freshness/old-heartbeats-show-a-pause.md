# A validator without a quorum took a slow peer's old heartbeats for proof that the mesh had paused

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One of four validators and the anchor log were cut off from the rest, but for one link with 8 s of delay. The rest went on.
The validator said `not_final` of batches that had been final for 8 s. Nobody lied, and nothing was lost.

**Cause.** It takes [f peers that have not signed the next batch](signer-denies-the-last-batch.md) for proof of a pause. It judged their
heartbeats by when they arrived, however long they had been on the way.

**Fix.** A peer counts only if its last heartbeat echoes a ping within 1.5 s.

**Cost.** In an outage with slow or one-way links, only the anchor log names the latest batch.

**Test.** `a_peers_old_heartbeats_do_not_show_that_the_mesh_has_paused`, in `crates/protocol/tests/eras/histories.rs`.
