# The hash that was meant to cancel a vote was counted, if TypeScript was holding that vote

**Status:** fixed.  **Found by:** an independent test of the clients.

**How it showed.** Node.js was holding a vote, and `tidemark submit --allow-second-hash` on the same machine gave another hash. That should cancel both. For 8 of 8 keys the second was counted.

**Cause.** TypeScript records a vote only when its hold ends, so that the caller can abort it until then. The second hash was thus the record's first, and TypeScript refused its own. [The earlier fix](withdrawn-held-vote-counts.md) had missed this.

**Fix.** Whoever allows a second hash first writes a line that says so, with the time. TypeScript sends its hash all the same if such a line is newer than its call. Older clients skip the line.
Recording early, and retracting at an abort, would have needed every client to agree on what a retraction undoes.

**Cost.** One more line in the record for each hash that is allowed as a second.

**Tests.** `tests/known/run typescript-held-vote-is-not-withdrawn`, and "a hash that another process allows as a second…" in `clients/typescript/test/holding.test.ts`.
