# A client that awaited many fates could send no votes

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** 2,000 keys each submitted and then waited, on an idle mesh of four. 1,887 of 6,000 votes were late.

**Cause.** Each wait held one of its connection's 1,024 places until the batch was final. The overflow moved to the next validator, until all were full.

**Fix.** Only 25 reads may share a connection with submissions. The rest go on a second one. Waits beyond 768 queue in the client, and do not spill over to other validators.

**Not chosen.** A limit on waits alone fails behind a proxy that allows 128 requests. A second connection for every client would double the validators' connections.

**Cost.** A second connection to a server, for a client with that many reads. A queued wait is answered a few round trips after its batch.

**Tests.** `a_client_that_awaits_thousands_of_fates_can_still_vote`.
