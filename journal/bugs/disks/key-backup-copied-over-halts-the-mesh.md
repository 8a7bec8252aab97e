# Restoring the key folder made a sound data folder count as lost

**Status:** fixed.  **Found by:** an independent test of moves and restores.

**How it showed.** Two of four validators had a backup unpacked over their key folders with `tar -x`. Their data folders were not touched, but both counted as lost, and the mesh halted. Only a rescue ends that.
`cp -a` did the same if the backup had been restored once before, or was made before the upgrade from `428e5a6f`.

**Cause.** A start took a key folder whose record of birth did not match for a sign that the whole machine was a copy. That is needed for folders from `428e5a6f`, whose data folder has no stamp. It was applied to all.

**Fix.** A data folder that matches its own stamp is sound, whatever has become of the key folder. The key folder is only doubted, and so is no witness of a rescue until it has voted.
We weighed telling a replaced key folder from one that was written over, and dropped that: neither loses a vote, so neither should cost the data folder.

**Cost.** A block snapshot of the data folder beside a file backup of the key folder now passes like a block snapshot of both.

**Test.** `key_folders_that_are_unpacked_from_a_backup_cost_no_sound_data_folder`, in `crates/tidemark/tests/disks/copies.rs`.
