# A rescue from an empty log replaced the whole history unasked

**Status:** fixed.  **Found by:** a tester, by reading.

**How it showed.** Every disk was lost, the log's too, and the key folders came from the ceremony's backup. The rescue went on from epoch 0 with no `--give-up-before`.

**Cause.** [Our check](rescue-with-old-key-folders-is-silent.md) asked whether a signer's memory ends before the log does. Nothing ends before an empty log.

**Fix.** Once the genesis's start has passed, a key folder that remembers no batch is no witness. The exception is one whose validator has started, in the network's first five minutes.
The first start on an initialised data folder records that, as `started`. A start on an empty disk does not.

**What was tried.** In `273d2dfd`, a folder needed the record of a vote. But a network that has only just started has none either, and could no longer be rescued
as the guide says. Three tests failed, two of them by chance, so we undid it. The age alone would let the ceremony's backups through for five minutes.
The record alone would for ever let through a backup that was made while the validator waited for the genesis.

**Cost.** One more empty file. A network that has made no batch in five minutes needs `--give-up-before 1` for a rescue.
In those minutes, a backup from after the first start passes like [any other that is as old as the log](rescue-replaces-what-is-out-of-reach.md).

**Test.** `key_folders_that_remember_nothing_cannot_vouch_for_an_empty_log` and the next two, in `crates/tidemark/tests/disks/last_copies.rs`.
