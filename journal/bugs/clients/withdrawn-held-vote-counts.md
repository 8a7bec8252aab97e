# The hash that was meant to cancel a held vote was counted in its place

**Status:** fixed.  **Found by:** an independent test of the clients.

**How it showed.** In a network with time to compute, `tidemark submit` was holding a vote, and a second run on the same machine gave another hash with `--allow-second-hash`. That should cancel both.
For 9 of 16 keys the second hash was counted, and the first run blamed a lost record.

**Cause.** [Keeping the first hash](../../first-hash.md) brought it in. Only the process that had allowed the second hash knew of that. Each process sends at a moment of its own, and if the second hash
left sooner, the first still asked the validators to cancel nothing, and was turned away.

**Fix.** A second hash that is allowed gets a line in the record. A client that is answered with another hash's receipt reads the record again, and if its vote has a second line there, it sends its hash again without the flag.

**Cost.** One more request for such a vote. Two processes that record different hashes in the same instant also leave two lines, and their vote is then not guarded against a lost record.

**Tests.** `tests/known/run withdrawn-held-vote-counts`, and "a first hash is sent again if another client's second…" in `clients/typescript/test/submitting.test.ts`.
