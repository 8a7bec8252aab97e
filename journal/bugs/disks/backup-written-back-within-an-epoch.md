# A backup that was written back into the same files passed for the original, if it was under an epoch old

**Status:** fixed, but for one kind of tool after a crash.  **Found by:** the design of [the stamps](../../moves.md).

**How it could show.** A quorum is backed up while it runs, and stops within an epoch. Each backup is then written into the very files from which it was made, as `cp` and `rsync --inplace` do.
The receipts of those last seconds are lost. Plain `rsync`, `tar` and a restore into another folder all show, since they replace files. Without times of birth, `rsync` does not.

**Cause.** No stamp was renewed meanwhile, and every file has its old birth and its old bytes. Only the times of change differ, as they do after a `chown`.

**Fix.** The data folder's stamp now covers two things that a new owner keeps, and that no copy does. One is a symbolic link, which `cp` and `tar` delete and make anew.
The other is a reserve of 64 KiB beyond the end of `journal.end`, which `rsync --inplace` cuts off when it writes that file.

| what we tried or weighed | why not |
|---|---|
| The times of change | A `chown` would be a lost disk, and some container platforms do one at every start. |
| Renew the stamp with every sync | It triples the syncs before a receipt. |
| Rename a file with every sync | Backups of a running validator would fail on the vanished name. |
| The reserve alone | A file system that drops it in a power cut would turn that into a rescue. So its loss counts only if the file's time has been set back too, and plain `cp -r` does not do that. |
| Make the tokens themselves links | We built this. The tests' failing disk follows a link that is deleted, and other tools may too. One link that we never delete does as well, and leaves the key folder without any. |

**Cost.** 64 KiB, and one link in the data folder. A file system without links, reserves or times of birth is as it was.

**What remains.** An independent test showed that a tool which makes no link and sets no times, such as `scp -r`, `cp -rL` or `rsync -rl --inplace`, got past both. So a validator now also renews its stamps when it is told to stop.
If it crashes within an epoch of the backup, such a restore still passes: it leaves what a power cut might. `so_does_one_that_follows_links_and_keeps_no_times` is expected to fail, and `tests/known/run backup-without-links-passes-for-sound` plays the stop.

**Test.** `so_does_a_backup_that_is_written_into_the_same_files` and `whether_it_keeps_no_times_or_writes_only_what_has_changed`, in `crates/store/tests/store/stamp.rs`.
