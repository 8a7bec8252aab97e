# After all clocks had been ahead together, validators said that they were ready and gave no receipts

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every wall clock was set 300 s ahead for ten seconds. The mesh anchored 25 epochs early. With the
clocks put right, nothing became final until the true time had caught up, yet all said `ready`.

**Cause.** The status did not compare the open epochs with the clock.

**Fix.** There is a new state, `early`, with a warning, an alert and a 503 from `/readyz`. The early batches themselves
cannot be prevented. To a validator, a year's step of all clocks looks exactly like a year in which all the machines
were switched off or suspended, after which the mesh must resume within two epochs. Nor can the batches be taken back,
since an epoch never has two. So [the list of limits](../../../docs/promises.md#what-is-not-promised) has this, and the guide
asks operators not to share one source of time.

**Cost.** A program that reads `state` must know the new word.

**Test.** `a_validator_is_not_ready_while_the_chain_is_ahead_of_the_clocks`, in
`crates/node/src/api/tests/readiness.rs`.
