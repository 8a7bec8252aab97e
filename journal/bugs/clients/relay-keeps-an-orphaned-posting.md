# A relay took an orphaned block for an ancestor

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** A reorganisation took away the block with a handover. One of two honest nodes behind the endpoint was slow to follow. The handover was never posted again, nor were 20 later batches.

**Cause.** The relay asked whether its last block was still in the chain by that block's number, and the slow node said yes. [The earlier fix](relay-skips-after-reorg.md) covered only reads of state.

**Fix.** It follows the parents' hashes, for up to 256 blocks, and forgets what was posted unless they join the two blocks. It remembers the newest block, so a node that merely lags costs it nothing.
Our first version began that search anew after a failed call, and an endpoint that lost every 29th reply could hold it up for minutes. It now goes on from where it was.

That search [was too slow for a quick chain](relay-falls-behind-a-quick-chain.md), and is gone: the relay now remembers nothing.

**Cost.** One call for each block but the first that the chain has grown in a round, where it made at most one. On Ethereum that is nearly always none.

**Test.** "it notices a reorganisation although a node still gives the old blocks by their numbers", in `contracts/test/relay.test.js`.
