# One rotten batch kept `without_entries` from taking the later ones

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All four lost their disks, and the log's batch 6 had rotted. The rescued took batches 0 to 5 from the log, but never 7 to 34.

**Cause.** Having given up the entries of a stretch, a validator asked only for its first batch.

**Fix.** If nobody gives that, it tries each of the next 16, which is as many as one damaged byte can spoil.
Our first try went on from a batch that the log had shown during the search for entries. It failed, since that search does not ask the log.

**Cost.** Up to 16 more requests to each source in a round. A longer run of lost batches still holds back the rest of its stretch.

**Test.** `after_a_rescue_a_batch_that_the_log_has_lost_holds_back_neither_the_later_ones_nor_readiness`, in `crates/tidemark/tests/disks/unwanted.rs`.
