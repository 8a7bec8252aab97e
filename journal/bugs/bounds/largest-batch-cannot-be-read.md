# Neither client could read the results of the largest batch

**Status:** fixed.  **Found by:** a review.

**How it showed.** A batch with a million results takes 135 MB as JSON. Rust stopped reading at 64 MiB, and Python at 32
MiB.

**Cause.** One fixed limit had to serve against liars and for real batches.

**Fix.** The header comes first. A reply may pass a small limit only if that header is final, is for the epoch that was
asked for, and counts enough results. Long replies share a budget, or asking more servers would multiply them. Python
parses them in slices, on another thread.

**Cost.** For a batch of over about 100,000 results, liars that send it slowly can take up the budget, and delay a
reader until their time is up. A stream has that deadline only while the budget is used up, and one is always spared, or
a slow link would never deliver.

**Test.** `and_its_results_can_be_read_back`, in `crates/tidemark/tests/strangers/offers.rs`,
`a_long_reply_is_read_only_if_its_header_is_final_and_needs_the_room`, in `crates/client/tests/hostile/reading.rs`, and
`test_a_batch_with_a_result_for_every_project_is_read_without_a_freeze`, in
`clients/python/tests/test_one_liar_more.py`.
The rule for slow links is in `a_streams_long_line_may_come_slowly_if_that_keeps_nobody_waiting`, in
`crates/client/tests/hostile/unread.rs`, and in the test in `crates/client/src/room.rs`.
