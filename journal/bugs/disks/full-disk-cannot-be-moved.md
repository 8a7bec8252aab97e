# A validator cannot be moved off a full disk

**Status:** open.  **Found by:** an independent test of moves and restores.

**How it showed.** A validator stopped because its disk was full. Its data folder was copied to a larger disk, and `tidemark move --seal` failed with "No space left on device". Nothing was lost: the move works once some room is made on the old disk.

**Cause.** `seal`, in `crates/node/src/moving.rs`, writes the new file `MOVED`, which needs a block.

**What could close it.** Keep the seal in a file that exists already, or in a file's name. We have built neither.

**Test.** `tests/known/run full-disk-cannot-be-moved` is expected to fail. It needs root, and CI does not run it.
