# Five tests could fail by chance

**Status:** fixed.  **Found by:** a review, and runs of the tests themselves.

**How it showed.** Each failed now and then, on a sound program.

**Cause.** The stream test left four streams unread on the connection that also carried its offers. They could use up the
client's HTTP/2 window, so that no reply got through. The swamping test assumed that 1,024 requests begin within 100 ms. Two
tests of outages killed the anchor log before the server had seen their batch anchored, or had it at all. And the devnet of
`tests/api` stopped by itself after ten minutes.

**Fix.** Each stream has its own connection, each request is begun by hand, the outage tests wait for the server's record, and
the devnet lives longer. No assertion or limit changed. With a pause put in after each offer, the old stream test hung and
the new one passed.

**Cost.** None.

**Test.** `a_stream_resumes_from_any_epoch_and_skips_none`, `a_swamped_validator_is_sent_no_more_and_the_rest_go_elsewhere_at_once`,
`crates/tidemark/tests/disks/outage.rs` and `tests/api`.
