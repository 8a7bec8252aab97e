# Restoring the key folder made a sound data folder count as lost

**Status:** fixed.  **Found by:** an independent test of moves and restores.

**How it showed.** Two of four validators had a backup unpacked over their key folders with `tar -x`. Their data folders were not touched, but both counted as lost, and the mesh halted. Only a rescue ends that.
`cp -a` did the same if the backup had been restored once before, or was made before the upgrade from `428e5a6f`.

**Cause.** A start took a key folder whose record of birth did not match for one that had been replaced, and had lost its later records. But `tar` makes that file anew and deletes nothing.

**A failed try.** We first believed any data folder that matched its own stamp ("Judge folders more exactly when they are restored or moved"). An independent test of that change kept the old data disks through a rescue,
and later started them beside key backups in new folders, with the log down. They signed second batches for eight anchored epochs. Only the key folder's records show that an original was left behind.

**Fix.** Such a key folder counts as replaced unless it still has a record of a final batch that was born before the data folder's last stamp. It has then not been emptied since that folder last ran, and is only doubted.

**Cost.** A backup that is no older than the validator's last epoch makes every record anew, so unpacking that with `tar` still counts as a lost disk. An empty subfolder would tell, but every script that copies a key folder's files would trip over it.

**Test.** `key_folders_that_are_unpacked_from_a_backup_cost_no_sound_data_folder`, in `crates/tidemark/tests/disks/copies.rs`.
`tests/known/run old-disk-and-key-backup-pass-for-sound` shows the failed try.
