# A power cut in the middle of a move lost both folders

**Status:** fixed.  **Found by:** an independent test of the operator's tools, with power cuts on real file systems.

**How it showed.** Two of four validators copied their data folders to a new disk, and synced it. They got their tickets, and sealed the originals. The new disk then lost power.
`move --take-over` refused both grants, the copies gave other tickets, and the originals refused those as "moved to another copy already".
Both folders of each validator then counted as lost, so the mesh stayed stopped. With `sync` after the ticket, the move worked.

**The promise.** A power cut with the disks intact costs only time (B24, D34), and the mesh resumes within two epochs of the repair (D8).

**Cause.** A ticket begins with the hash of a stamp's whole text. A renewal ended by blanking the spent line without a sync, and a power cut brought that line back.

**Fix.** A stamp that is made anew is written with that line blank already, so all of its text is synced before the ticket is printed.

**Cost.** None.

**Test.** `a_copy_gives_the_same_ticket_after_a_power_cut`, in `crates/tidemark/tests/disks/copies.rs`, and `tests/known/run power-cut-voids-a-ticket`, which needs a loop device.
