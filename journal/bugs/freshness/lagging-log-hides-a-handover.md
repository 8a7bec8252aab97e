# An anchor log that was cut off vouched for validators that had left

**Status:** fixed.  **Found by:** a review.

**How it showed.** The log was cut off from the mesh before a handover, and still said that it was ready. Every founder then left. `tidemark verify`
called a good receipt of the new committee invalid. Whoever had the founders' URLs could refuse a new client's vote for good, call a final batch
"not final", and pass off an old registry.

**Cause.** [The clients wanted a header](../handovers/leavers-refuse-while-the-log-is-down.md) as proof that they knew the committee only while the log was
silent. But a log that hears nothing cannot tell whether the mesh has paused, or goes on without it.

**Fix.** They always want the header. If the log answers, it need only leave open the epoch of 20 s ago, which is as long as the log's answer is
remembered anyway. A signature that fails counts as forged only if a header reaches the epoch that it is for.

**Cost.** A client that is refused, or is told "not yet", makes one more request in each epoch. Once an outage has lasted three epochs and 20 s, it gets
an error in place of those answers, and `registry show` says that the registry may have changed. Nothing that a client can see tells the two cases apart.
The latest batch is still the log's latest, unless some validator shows a later one.

**Test.** `a_log_that_lags_does_not_vouch_for_whoever_has_the_urls_of_leavers` and the next, in `crates/client/tests/hostile/eras.rs`, and its namesake in
`clients/python/tests/test_one_liar_more.py`.
