# Followers who were catching up evicted each other at a gateway

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** 900 slow followers were cut 10,000 times in 40 s. This is [a validator's old bug](../bounds/catching-up-followers-evict.md) again.

**Cause.** The gateway had its own stream, which held each line whole in a place that has room for one piece.

**Fix.** Both use one stream, with two sources of lines. A gateway drops a long reply when memory is short, and fetches it again. Readers of the newest batch share one copy, whenever they ask.

**Cost.** Each long reply is hashed once for each reader.

**Test.** `a_fetched_reply_that_was_dropped_goes_on_only_if_it_comes_again_unchanged`.
