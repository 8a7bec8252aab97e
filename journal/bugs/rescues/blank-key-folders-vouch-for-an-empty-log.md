# A rescue from an empty log replaces the whole history unasked

**Status:** open.  **Found by:** a tester, by reading.

**How it showed.** Every disk was lost, the log's too, and the key folders came from the ceremony's backup. The rescue went on from epoch 0 with no `--give-up-before`.

**Cause.** [Our check](rescue-with-old-key-folders-is-silent.md) asked whether a signer's memory ends before the log does. Nothing ends before an empty log.

**What was tried.** In `273d2dfd`, a key folder with no record of a vote or a batch was no witness. But a network that has only just started has such folders too, and could no longer be rescued
as the guide says. Three tests failed, two of them by chance, so we undid it. Weighing the network's age as well has not been tried.

**Test.** `key_folders_that_remember_nothing_cannot_vouch_for_an_empty_log`, in `crates/tidemark/tests/disks/last_copies.rs`, is expected to fail.
