# Restoring the key folder can make a sound data folder count as lost

**Status:** open.  **Found by:** an independent test of moves and restores.

**How it showed.** Two of four validators had a backup unpacked over their key folders with `tar -x`. Their data folders were not touched, but both counted as lost, and the mesh halted. Only a rescue ends that.
`cp -a` does the same if the backup has been restored once before, or was made before the upgrade from `428e5a6f`.

**Cause.** `findings`, in `crates/node/src/stamp.rs`, takes the key folder for replaced if its record of birth does not match. But `tar` makes that file anew. And `renew` rewrites it at the first stamp and after every doubt,
so an earlier backup's record does not match either.

**What could close it.** Judge a replacement by the birth of the key folder itself, and keep that in the data folder. Or doubt only the key folder. We have built neither.
Until then, restore one validator at a time, and wait until it is `ready`.

**Test.** `tests/known/run key-backup-copied-over-halts-the-mesh` plays the case of `tar`, and is expected to fail. CI does not run it.
