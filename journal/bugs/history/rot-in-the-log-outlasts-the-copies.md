# Validators deleted the last sound copies of a batch that had rotted in the log

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** One bit of a batch flipped in the anchor log while all four validators held that batch. Nobody read
it until they had deleted it. The log then answered `unreadable` for good.

**Cause.** Validators deleted headers and results by the log's height alone, as in
[the emptied log](emptied-log-never-resumes.md).

**Fix.** Validators keep every header and its results, so rot is mended whenever a read finds it. Having the log read a
batch back before its deletion would have missed all later rot.

**Cost.** The same as for the emptied log.

**Test.** `a_batch_that_rots_in_the_log_is_mended_although_nobody_keeps_it_whole`, in
`crates/tidemark/tests/disks/pruning.rs`.
