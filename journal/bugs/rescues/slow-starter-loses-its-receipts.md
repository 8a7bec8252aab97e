# With short epochs, a slow disk that starts with the rest misses its receipts' deadline

**Status:** open, but no vote is lost any more.  **Found by:** a tester on real processes.

**How it shows.** Epochs last 1 s. Three of four lose their disks, and sign a rescue. The fourth is launched with them, but each sync takes 55 ms or more. From 11 to 17 receipted votes were then in no batch.
With 4 s epochs it passed.

**Cause.** Its two starts take about 75 syncs, which outlasts the others' wait. The late window is over by then too. It failed at the same speeds before [that wait was shortened](../tests/rescue-check-measures-its-neighbours.md).

**Fix.** Its votes are now [redeemed](../../redeeming.md), however slow the start: `one_whose_slow_disk_holds_up_its_start_for_longer_has_its_vote_listed_once`.

**Why it stays open.** They are listed as late, after their deadline. A disk can outlast any wait, but a start with fewer syncs would bear slower ones.

**What to do.** Have every operator sign.

**Test.** `and_so_does_one_whose_slow_disk_holds_up_its_start_for_longer`, in `crates/protocol/tests/eras/absentees.rs`, is expected to fail. A delayed start stands for the slow disk.
