# A stranger's two offers grew the anchor log by 700 MB

**Status:** fixed.  **Found by:** a review.

**How it showed.** Two offers of the largest size, made of tiny records, took about twenty times their size in memory.

**Cause.** The whole list was decoded before any of it was checked.

**Fix.** Offers are decoded and checked about a mebibyte at a time, and a header or a list of results that is larger than a
real one can be is refused before it is decoded.

**Cost.** The good batches before a malformed part may be kept.

**Test.** `two_offers_that_unfold_do_not_cost_the_anchor_log_300_mb`, in `crates/tidemark/tests/strangers/offers.rs`.
