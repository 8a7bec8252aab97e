# A stranger who kept asking for a damaged batch filled the anchor log's standard error

**Status:** fixed.  **Found by:** a review.

**How it showed.** One batch was damaged, and no validator was there to mend it. 5,000 requests for it wrote 875 kB of errors in 3 s.

**Cause.** The log wrote a line for each read that failed. So it did for the parcels that are left for a rescue.

**Fix.** It writes each of those three kinds of line at most once in 10 s.

**Cost.** A second damaged batch may get no line of its own. The log's status names it.

**Test.** `nor_can_one_who_keeps_asking_the_anchor_log_for_a_damaged_batch`, in `crates/tidemark/tests/strangers/logs.rs`.
