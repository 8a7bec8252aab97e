# A validator that was restored after an upgrade ran the old release

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Only the new release was installed. It handed the process to the backup's copy of the old one, which reached no peer.

**Cause.** The record of programs is in the key folder, so a backup takes it back in time.

**Fix.** Before an installed program hands over to one of another format, it asks the peers for theirs. If those that prove their keys and name its own
make a quorum with it, it runs, under a plan that can still go back.

**Cost.** Such a start takes up to 2 s longer. The question is asked only then, so a validator that starts while it is cut off needs another restart.

**Test.** `one_that_is_restored_from_backups_of_before_the_upgrade_follows_its_peers`, in `crates/tidemark/tests/upgrades/splits.rs`.
