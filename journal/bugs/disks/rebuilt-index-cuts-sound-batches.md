# A rebuilt index let the next start cut sound batches off

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The last good disk had one rotten batch, and could not read `batches.marks` during a first `rescue sign`. The second cut the archive at the rot, and four sound batches were lost.

**Cause.** [Our rebuilding of an index](unreadable-sector-stops-the-start.md), in `4ec6947d`, left out its seal. We had thought it needless. So the rot passed for a torn append.

**Fix.** The new index is sealed before it replaces the old.

**Cost.** None.

**Test.** `an_index_that_is_rebuilt_keeps_its_seal`, in `crates/tidemark/tests/disks/sectors.rs`.
