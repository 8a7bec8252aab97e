# Read errors that lasted a few seconds made a server erase its archive

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** At a start, all reads of the batches' files failed for 6 s. Four validators and the log cut their
sound archives to nothing.

**Cause.** [Our fix for an unreadable sector](unreadable-sector-stops-the-start.md), which was never released, gave
zeros for whatever failed for a second. It looked for a dead disk only within one read, and opening an archive makes
only small reads. Our test had tried a large one.

**Fix.** In an archive or the write-ahead log, a failed read is an error again, and cuts nothing. Only the file of
attestations still gives a sector up, to fill it again from peers. It does so if the 64 KiB on each side are read twice,
and the same few sectors fail both times: under half of those read, and at most 16 in the file.

**Cost.** An unreadable sector among the last batches stopped a start again, until [a later fix](unreadable-sector-stops-the-start.md).

**Test.** `an_outage_gives_no_sector_up_however_small_the_read_and_whenever_it_ends`, in `crates/store/src/sectors.rs`.
