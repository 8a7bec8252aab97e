# After a cut, a liar could hold the backfill to one batch at a time

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator's requests for old batches were all lost for a while. A liar was the first to answer afterwards, with one batch.
From then on only the liar was asked, and 240 batches took three minutes, although both honest peers would have given them at once.

**Cause.** A source that has been silent is asked last, and stayed so until it answered. Each batch from the liar began a new search, which
asked the liar first and so never reached the others.

**Fix.** While there are old batches to fetch, a silence counts for only 30 s. The source is then asked before one that gave little, and
stays first if it gives a full answer.

**Cost.** Until some source gives full answers, each liar that never answers can make one piece wait 3 s in every 30.

**Test.** `a_liar_that_gives_one_old_batch_at_a_time_does_not_keep_peers_that_were_once_silent_unasked`, in `crates/protocol/src/follower/tests.rs`.
