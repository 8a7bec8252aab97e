# A stream kept its reader waiting at a server that was behind

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator that was cut off lacked an anchored batch, and said `recovering` when asked for it. But `/v1/stream` from that epoch sent an empty
line every 5 s, for as long as the cut lasted. Our clients ask others meanwhile, but a reader that followed the API's page did not.

**Cause.** A stream checked that its server was up to date only as it began, and only if it had no `from`.

**Fix.** A server that may be behind ends an idle stream, in place of sending an empty line. A stream still opens there, since the batch may be about to arrive.

**A second way in.** A stream that had reached a batch which the server could not show, for fear of a rescue, sent an empty line every 250 ms without end.
A validator that lost the log and then its peers did that. Such a stream now waits 4 s, as any other read does, and then ends.

**Cost.** While no server is up to date, readers open a stream every 5 s. With the anchor log down as well, `tidemark devnet` and an older release's
`batch --follow` end with an error where they used to wait, so upgrade readers first.

**Test.** `a_stream_ends_and_does_not_beat_if_its_server_may_be_behind` and `so_does_one_that_reaches_a_batch_which_a_rescue_may_have_replaced`, in `crates/node/src/api/tests/behind.rs`.
