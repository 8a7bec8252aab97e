# Whoever had the URLs of validators that had left could refuse a new client's vote for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four founders were replaced, and their URLs answered `revoked` at once. A new client gave up its
vote about one time in three.

**Cause.** f + 1 refusals ended a request before anything had shown that this committee was in office.

**Fix.** Before it passes on such a refusal, a client asks the anchor log for handovers, unless it has lately. If there is
one, it asks the new committee. If the log is silent, every validator is asked in its place.

**Cost.** At most one request to the log in 20 s, from a client that is refused. If the log hangs, that refusal comes 2 s
later. If the log is down and no founder has stayed, nobody can tell the client, and it [believes no refusal](leavers-refuse-while-the-log-is-down.md).

**Test.** `whoever_has_the_urls_of_leavers_cannot_refuse_a_submission_for_good`, in `crates/client/tests/hostile/eras.rs`,
and its namesake in `clients/python/tests/test_one_liar_more.py`.
