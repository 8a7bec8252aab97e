# With short epochs, a slow disk that starts with the rest loses its receipts

**Status:** open.  **Found by:** a tester on real processes.

**How it shows.** Epochs last 1 s. Three of four lose their disks, and sign a rescue. The fourth is launched with them, but each sync takes 55 ms or more. From 11 to 17 receipted votes are then in no batch.
With 4 s epochs it passed.

**Cause.** Its two starts take about 75 syncs, which outlasts the others' wait. The late window is over by then too. It failed at the same speeds before [that wait was shortened](../tests/rescue-check-measures-its-neighbours.md).

**Why it stays open.** We had no time to try a fix. A disk can outlast any wait, but a start with fewer syncs would bear slower ones.

**What to do.** Have every operator sign.

**Test.** `and_so_does_one_whose_slow_disk_holds_up_its_start_for_longer`, in `crates/protocol/tests/eras/absentees.rs`, is expected to fail. A delayed start stands for the slow disk.
