# A slow liar can keep a reader from its error for minutes

**Status:** fixed for batches.  **Found by:** a review.

**How it showed.** No honest server has the batch, and a liar sends junk at 32 KiB/s. The read failed only once that reply ended or reached its limit, after up to ten minutes.
If an honest server has the batch, it is asked meanwhile, and the liar delays nothing. Python's calls end at their timeout.

**Cause.** A reply earns time for as long as it keeps coming, so that honest downloads end on slow links.

**Our wrong guess** was that nothing tells the liar's reply from that of an honest server on a slow link, until its last byte. But a batch begins with its signed header, which counts its results.

**Fix.** A reply earns time for only 3 MiB, which is 104 s with the first 8. It earns more only if it begins with the final header of the epoch that was asked for, and then only for as many bytes as that header's results need.

**What remains.** Nothing proves the length of a genesis or of a page of amendments, so a liar can still draw those out for ten minutes, if no honest server has them. A genesis is asked of one server at a time.

**Test.** `a_liar_that_trickles_junk_is_given_up_within_two_minutes`.

**Expected failure.** `a_liar_that_trickles_a_genesis_is_given_up_within_two_minutes` shows what is still open.
