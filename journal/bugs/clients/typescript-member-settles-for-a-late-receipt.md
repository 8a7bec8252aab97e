# A TypeScript member of a crowd settled for a late receipt

**Status:** fixed.  **Found by:** an independent test of the clients.

**How it showed.** One validator of seven gave receipts for the next batch, and another was frozen. 8 of 48 votes that were sent 8 s early were late, and were returned as successes with 5.3 s left.

**Cause.** The client waited only 2 s for a better receipt. That fits a small network's round, but a crowd's takes 6 s.

**Fix.** It tries until the cutoff, as the Rust client does, unless f + 1 validators give such receipts.

**Test.** "a member of a crowd does not settle for a late receipt…" in `clients/typescript/test/submitting.test.ts`.
