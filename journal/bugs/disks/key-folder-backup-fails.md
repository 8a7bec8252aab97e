# A backup of a running validator's key folder failed now and then

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `cp -a` and `rsync` said that a file had vanished, or made a copy with no `final-before` file.

**Cause.** The record of how far the chain is final was renamed in every epoch.

**Fix.** Each epoch adds a file, and the older ones are deleted once in 100 epochs. One file with a fixed name would not
do, since a backup that is copied over the folder would lower it.

**Cost.** The key folder has up to 100 more empty files. A backup that meets the deletion must still be run again.

**Test.** `no_file_leaves_a_key_folder_from_one_epoch_to_the_next_and_old_records_go_in_the_end`, in
`crates/tidemark/tests/disks/rewinds.rs`.
