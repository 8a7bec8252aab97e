# A validator could not be moved off a full disk

**Status:** fixed.  **Found by:** an independent test of moves and restores.

**How it showed.** A validator stopped because its disk was full. Its data folder was copied to a larger disk, and `tidemark move --seal` failed with "No space left on device". Nothing was lost: the move works once some room is made on the old disk.

**Cause.** Sealing wrote the copy's ticket into the new file `MOVED`, which needs a block. So did raising the label of a folder whose upgrade could still be taken back.

**Fix.** `MOVED` is empty, and the ticket is in the name of a second empty file. A label that finds no room is overwritten in place, which changes one digit.

**Cost.** None. A disk that has no inodes left still needs two.

**Test.** `tests/known/run full-disk-cannot-be-moved`, which needs root. In CI, `a_network_that_is_moved_whole_goes_on_at_once_and_the_move_works_only_once` checks that the seal is empty.
