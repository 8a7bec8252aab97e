# A restored quorum passed for intact, lost receipts and signed second batches

**Status:** fixed.  **Found by:** independent tests of the operator's tools, and a review.

**How it showed.** Validators were restored from backups, and went `ready` with no warning. Receipted votes were `absent`, and anchored epochs got other batches.
There were [four routes](../../moves.md#the-problem). Reading showed three more: a data folder that was restored beside a key folder from before the first start, a backup from just after `init`,
and an anchor log that was restored by `rsync --inplace`. And a restored validator whose key folder had recorded no later batch said `starting`, not `recovering`.

**Cause.** Only the key folder's stamp was checked, it never changed, and a copy was trusted once it was level with the anchor log.

**Fix.** Both folders and the log's have stamps that are renewed at every start and in every epoch. [Any copy is a lost disk](../../moves.md), unless `tidemark move` has sealed its original.

**Cost.** A move takes three commands, and more than f copies that were not moved need a rescue.

**Test.** `crates/tidemark/tests/disks/copies.rs`, `crates/store/tests/store/stamp.rs`, `so_does_one_whose_backup_has_been_written_into_its_own_files` for the log,
and `so_can_one_in_which_a_key_folder_has_recorded_no_batch_since_the_backup`.
