# A TypeScript submitter loses the votes of the epoch in which a long outage ends

**Status:** fixed.  **Found by:** a tester on real processes.

**How it shows.** The mesh returns 3.5 s into an epoch, but the vote of that epoch has failed as `unavailable` after 2 s. Sending it again gets a timely receipt.

**Cause.** Once a vote has failed, later ones make only f + 1 tries until a receipt comes. That keeps a long outage from multiplying every client's requests.

**Fix.** [The same number of tries is spread over the epoch](../../one-rule.md), and the last comes a second before the cutoff.

**Test.** "a vote counts if a long outage ends in its epoch", in `clients/typescript/test/submitting.test.ts`.
