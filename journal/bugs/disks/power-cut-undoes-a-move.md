# A power cut soon after a move emptied the copy, and the original was sealed

**Status:** fixed.  **Found by:** an independent test of the operator's tools.

**How it showed.** Four validators were copied to a new disk with `cp -a`, moved, and gave receipts. Then the power failed, on ext4 and on XFS. Their labels and keys were empty, so none started,
and their originals were sealed.

**Cause.** A server syncs what it writes, and took every other file to be on the disk already. But no tool syncs the copy that it makes. The same held for a restored backup, and for a copy of the anchor log.

**Fix.** `tidemark move` syncs each file system that the copy needs before it gives a ticket. And whoever stamps a folder that was not its own first syncs every file in it, which covers a start and `rescue sign`.

**Cost.** The first start on a copy waits for the disk to take it.

**Test.** `a_server_syncs_a_copy_before_it_builds_on_it`, in `crates/tidemark/tests/disks/copies.rs`, and `tests/known/run power-cut-undoes-a-move`, which needs a loop device.
