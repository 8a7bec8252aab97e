# One reader stalled a gateway's other readers

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** While one client kept 500 questions about old outcomes open, another's took 5 s or got `busy`. At the validator it took 38 ms.

**Cause.** Turns were given back after 250 ms, so the queue moved to the validator, which cannot tell a gateway's clients apart.

**Fix.** The queue stays at the gateway. Readers are also sorted onto four connections by how many requests they have queued, and the validator lets connections take turns.

**Cost.** A gateway opens up to four times as many connections for reads.

**Test.** `slow_reads_keep_their_turns_even_after_their_client_has_left`.
