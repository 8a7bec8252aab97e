# A rescue from an empty log replaced the whole history unasked

**Status:** fixed.  **Found by:** a tester, by reading.

**How it showed.** Every disk was lost, the log's too, and the key folders came from the ceremony's backup. The rescue went on from epoch 0 with no `--give-up-before`.

**Cause.** [Our check](rescue-with-old-key-folders-is-silent.md) asked whether a signer's memory ends before the log does. Nothing ends before an empty log.

**Fix.** A key folder with no record of a vote or a batch is no witness.

**Cost.** A network that loses its disks before its first vote needs the flag too.

**Test.** `key_folders_that_remember_nothing_cannot_vouch_for_an_empty_log`, in `crates/tidemark/tests/disks/last_copies.rs`.
