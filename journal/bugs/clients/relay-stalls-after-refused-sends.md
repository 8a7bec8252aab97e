# A relay stopped for good after its endpoint had refused transactions

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** For 80 blocks an endpoint answered reads and refused transactions. Afterwards the relay posted 0 of 20 batches, and asked for more ether
although it had enough for 527. With a larger balance it went on, at `--max-fee`.

**Cause.** It raised bids that no node had seen. Once their sum passed the balance, it failed before sending anything again.

**Fix.** Each transaction remembers the last bid that a node took or found too low, and only that is outbid. One that no node has weighed gets a fresh
estimate and a first bid. One behind a refused transaction is not raised. A bid need be affordable only after those before it, and if the raise is not,
the old bid or a first one goes out. A refused resend is now logged.

Counting the pool's nonces would have spared us reading errors. But a node that holds the first bid and refuses the next would still be outbid without end.

**Cost.** The relay must know nodes' words for a low bid. With a node whose words are others, its bids follow the market, and do not outbid an earlier run's.
Only `anvil` and a model of geth's pool were tried.

**Test.** `tests/known/relay-stalls-after-refused-sends.js`.
