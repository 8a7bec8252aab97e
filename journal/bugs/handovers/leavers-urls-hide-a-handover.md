# Whoever had the URLs of validators that had left could hide the new committee from a client

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One old URL said `pending`, and Python did so too, for good. With nothing at the old URLs, a new
client's first submission took 8 s.

**Cause.** The clients asked the anchor log for handovers only after every validator had failed, and every retry was
spent.

**Fix.** They ask it before they believe "not yet", and when their first request for receipts takes over 700 ms. They do
so at most once in 20 s.

**Cost.** A client that polls asks the log once in 20 s.

**Test.** `whoever_has_the_urls_of_leavers_cannot_call_a_recent_submission_pending` and the next, in
`crates/client/tests/hostile/eras.rs`, and `test_whoever_has_the_urls_of_leavers_cannot_hide_a_handover_for_long`, in
`clients/python/tests/test_one_liar_more.py`.
