# One failed read at a start deleted sound final batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One read of the archive failed once, during `rescue sign` on the only good disk. The command cut four anchored batches
off the archive, and their entries were lost everywhere. The same fault at the restart of two of four validators stopped the mesh.

**Cause.** A start cuts the archive before a recent batch that is damaged, and took any error in reading for damage.

**Fix.** Only a record that was read and fails its checks counts as damaged. Any other error stops the start, and changes nothing.

**Cost.** A validator with a sector that can never be read, among its last few batches, does not start until its disk is replaced.
[That was fixed later](unreadable-sector-stops-the-start.md).

**Test.** `a_read_that_fails_at_a_start_cuts_nothing_off`, in `crates/history/src/history/tests.rs`.
On real processes: `a_read_that_fails_once_as_the_archive_is_opened_deletes_no_batch`, in `crates/tidemark/tests/disks/away.rs`.
