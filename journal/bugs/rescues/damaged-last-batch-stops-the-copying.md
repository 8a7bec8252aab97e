# While the anchor log's last batch was damaged, `rescue sign` copied nothing from an observer

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every validator had lost its disk, and one bad block had damaged the log's last batch. An observer that was named with `--from` had
every batch, but each `rescue sign` said that the log could not read its disk.

**Cause.** The log [now starts with such damage](../disks/log-cuts-past-its-tail.md), and the next batch is what lets it go on. But before the command
copied any, it asked for the log's last batch, and for the amendments which that names.

**Fix.** It copies the batches first.

**Cost.** None.

**Test.** `so_can_a_signer_whose_anchor_log_has_damaged_its_last_batch`, in `crates/tidemark/tests/disks/rewinds.rs`.
