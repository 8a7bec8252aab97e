# A stranger could take 1.2 GB of a gateway

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** 10,000 requests a second for a statement 30 epochs ahead grew a gateway by 1,220 MB in 5 s. Under 300 MB is promised.

**Cause.** A waiting request was charged 3 kB and took 27: three copies of its list, a task, and the whole future of a request to the validator. A validator did not charge for the parsed list either.

**Fix.** A client waits at the gateway with only its list, which is charged, at a validator too. One request for each epoch waits at the validator. Any request that queues for a turn is charged 6 kB, and is built only once it has one. The same flood now takes 152 MB.

**Cost.** An outcome takes one more round trip to the validator, and up to 40 ms of gathering.

**Test.** `waiting_statements_take_no_more_memory_than_strangers_are_allowed`.
