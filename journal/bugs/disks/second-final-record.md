# A key backup that was copied over the key folder could stop a rescued mesh for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The backup brought a second `final-before` file. Validators that restarted soon after a rescue waited for
ever for batches that it had replaced.

**Cause.** A rescue lowered only the highest record, and only once.

**Fix.** Every record above the rescue's first epoch is removed.

**Cost.** None.

**Test.** `a_rescue_lowers_every_record_of_the_final_batches_in_a_key_folder`, in `crates/tidemark/tests/disks/logs.rs`.
