# A server with `keep_epochs` fetched the whole history while the anchor log was empty

**Status:** fixed.  **Found by:** an independent test of the operator's tools.

**How it showed.** The log lost its disk. A validator and an observer that kept 20 epochs were restarted, and fetched all 50 batches that they had deleted. At the rated load that would fill their disks.

**Cause.** One value was both the bound for deleting, which waits for the log, and the first batch to fetch. The log is refilled from headers and results, which a validator fetches apart.

**Fix.** For the log's sake, a server fetches no batch that it has seen anchored. A new disk has seen none, so it fetches at most 100 more than its operator wants. Nothing is deleted any sooner.

We first fetched none at all for the log's sake. But the entries of batches that are not yet anchored are worth another copy, and the simulator demands one.

**Test.** `but_not_those_that_it_has_seen_anchored_and_only_a_hundred`, in `crates/protocol/src/follower/tests.rs`.

**Cost.** An observer with `keep_epochs` no longer fetches the whole history in order to refill the log with them.
