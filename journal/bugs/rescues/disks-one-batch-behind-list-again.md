# Validators that were one batch behind at a rescue listed old submissions again

**Status:** fixed.  **Found by:** the simulator, and a tester on real processes.

**How it showed.** Most disks ended one batch before the anchor log did. After the rescue they all had every entry, yet the first batch listed
some submissions a second time, as late. No result changed.

**Cause.** A validator whose archive ends before a rescue fetches the last batches for its seat, even those that it has. It took each of those to be
hollow in its archive. So too few digests [said that their owners kept them](survivor-listed-twice.md).

**Fix.** The protocol trusts the batches that it was given at its start. That alone cured the simulator, but changed nothing in the real program, which
gave it only the batches after the archive's last gap. The driver now also gives it those from just before a rescue.

**Cost.** Such a start reads up to `late_window` more batches.

**Test.** `the_protocol_sees_the_batches_just_before_a_rescue_although_the_archive_lacks_the_last` and the test after it, in
`crates/node/src/driver/tests.rs`, run the real driver on a real folder. `validators_that_were_one_batch_behind_at_a_rescue_list_nothing_again`, in
`crates/protocol/tests/eras/aftermath.rs`, shows the protocol's part.
