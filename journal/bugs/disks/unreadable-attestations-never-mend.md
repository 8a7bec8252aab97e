# An unreadable sector among the attestations was never mended

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One sector of `attestations` gave `EIO`. The validator never wrote it again, kept its retired share
for good, and stayed `voting` after its next start. In one run it failed every start.

**Cause.** A fix of ours (cf46f8bb, never released) refused to overwrite any slot that it could not read, however long
that lasted.

**Fix.** A sector that [keeps failing by itself](passing-read-errors-erase-the-archive.md) counts as empty, and is filled again from peers.

**Test.** `only_the_sector_that_keeps_failing_is_given_up`, in `crates/store/src/sectors.rs`.
