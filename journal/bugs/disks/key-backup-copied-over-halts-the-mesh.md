# Restoring the key folder makes a sound data folder count as lost

**Status:** open. Two fixes were undone.  **Found by:** an independent test of moves and restores.

**How it showed.** Two of four validators had a backup unpacked over their key folders with `tar -x`. Their data folders were not touched, but both counted as lost, and the mesh halted. Only a rescue ends that.
`cp -a` did the same if the backup had been restored once before, or was made before the upgrade from `428e5a6f`.

**Cause.** A start took a key folder whose record of birth did not match for one that had been replaced, and had lost its later records. But `tar` makes that file anew and deletes nothing.

**A failed try.** We first believed any data folder that matched its own stamp ("Judge folders more exactly when they are restored or moved"). An independent test of that change kept the old data disks through a rescue,
and later started them beside key backups in new folders, with the log down. They signed second batches for eight anchored epochs. Only the key folder's records show that an original was left behind.

**A second failed try.** We then let the key folder pass if it still had a record of a final batch that was born before the data folder's last stamp ("Count a key folder that has lost its records as a lost disk again").
Another independent test made its backups while the validators ran, and renamed them into place. Their records were old enough, and eight epochs got second batches again.

**Why it stays.** A pause is better than a second batch, so a key folder whose record of birth is a copy counts as a lost disk, as before. Comparing the folder's own birth with the data folder's is untried.

**Tests.** `key_folders_that_are_unpacked_from_a_backup_cost_no_sound_data_folder`, in `crates/tidemark/tests/disks/copies.rs`, is an expected failure.
The scripts `old-disk-and-key-backup-pass-for-sound` and `renamed-key-backup-passes-for-sound` in `tests/known` guard against the two tries.
