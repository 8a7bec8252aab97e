# A cancelled follower locked up its client

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** A Python program cancelled its `follow` task while the anchor log was slow, and kept the task. Every read of an old batch then failed, and a refused vote never returned.

**Cause.** A follower keeps its requests across a cancelled call. They were futures that nobody polled any more. One was queued for the lock under which the log is asked, got it, and kept it.

**Fix.** They are tasks, which run on, and end when the follower is dropped. No other object of the client keeps futures between calls.

**Cost.** One task for each batch and server asked, and one to settle the batch.

**Test.** `a_follower_that_is_no_longer_awaited_holds_up_no_other_read`.
