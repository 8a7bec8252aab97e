# A relay falls behind a quick chain for good

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** Blocks took 50 ms and calls 60 ms, which stands for 250 and 300 ms. The endpoint kept the state of 128 blocks. The relay posted none of 20 batches. It posted all with blocks of 200 ms, and so did `428e5a6f` with the quick ones.

**Promise.** D96: a relay posts every recent batch, through any endpoint.

**Cause.** [The search for an ancestor](relay-keeps-an-orphaned-posting.md) makes one call after another, one for each new block, so each search is longer than the last. Past 256 blocks the relay forgets what is posted, and asks about every epoch again, oldest first and all in one block. That block's state is gone before it reaches the new ones.

**Fix.** The relay remembers nothing of the chain, so it needs no search. Each round it asks about its whole backlog in one `eth_call`, which tries the deployment of `Survey.sol` and gets the answers in place of the code.
A backlog of over 500 batches takes two calls: one for the newest 500, and one for a share of the rest in turn. Each transaction is priced in a fresh block, since the wait for attestations can outlast the state of the round's first.

**Not chosen,** and not built. Fetching the blocks by number, all at once, still takes a call for each block, which a rate limit may not allow. `BLOCKHASH` would show an ancestor in one call, but not on chains that make its values up.

**Cost.** One larger call in each round, of about 20 kB for 300 batches, and one more call for each transaction. With a long `--catch-up`, a reorganisation of an old posting is noticed only in its turn.

**Test.** "it keeps up with a chain that makes eight blocks for each call…", in `contracts/test/relay.test.js`, and `tests/known/run relay-falls-behind-a-quick-chain`.
