# A second run published a secret that was not on disk

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The sync of a new secret failed, and `ceremony join` or `keygen --count` was run again. It succeeded, and after
a power cut the file was empty.

**Cause.** A secret had its name before it was synced, and a second run trusted any file that was not empty. Drafts, saved
receipts, saved amendments and signed rescues were never synced at all.

**Fix.** A new file is written and synced under another name first. Syncing on the second run would not do, since Linux forgets
what a failed sync was to write. That other name follows from the contents, so a second run removes the copy of a share that a
kill left. A command that finds its file already there syncs it and its folder. The other files are synced too.

**Cost.** A few more syncs for each command.

**Test.** `crates/tidemark/tests/operators/syncs.rs` fails each sync in turn.
