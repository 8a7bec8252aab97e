# One unreadable sector could keep a rescue from being signed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four disks were lost, and a sector among the log's last batches could not be read. The log said `ready`, but every `rescue sign` failed,
although two good disks had every batch. A good disk with such a sector could not sign either.

**Cause.** The log mended its last batch only from a later one that links to it, and a stopped mesh makes none. `rescue sign` opened its disk without asking for copies.

**Fix.** After each append the log notes its last batch's hash, in `batches.tip`, and checks a copy against that. Signatures would not do, since lost disks are just what can make a quorum sign twice.
`rescue sign` takes a copy from a running validator, or the one that an earlier signer has left with the log.

**Cost.** One small write for each append. It is not synced, so the note may be old after a power cut, and is then ignored. A signer still stops if nobody else has that batch's entries.

**Test.** `a_log_that_cannot_read_its_last_batch_takes_a_rescue` and `a_signer_that_cannot_read_its_last_batch_signs_once_another_has_left_it`, in `crates/tidemark/tests/disks/sectors.rs`.
