# A liar's reply could still cost a TypeScript client 450 MB, or seconds

**Status:** fixed.  **Found by:** a review.

**How it showed.** After [the earlier fixes](ts-frozen-by-one-reply.md), 16 MiB of objects with a numbered field took 431 MB. Objects whose few names came in ever new orders took 4 s, which we had missed.

**Cause.** The engine's cost follows the sequences of names, and not the names. Numbers in lists were not counted at all.

**Fix.** A reply may have 2,000 such sequences. Its items, fractions and numbered fields must be paid for by its length.

**Cost.** A fifth more time to parse, in one run. The costliest lies that we could still devise take 230 MB, or 1 s. An honest batch of that length takes 100 MB and 0.3 s.
Those are the whole process's figures, for parsing alone, on a busy machine.

**Test.** `clients/typescript/test/padding.test.ts`.
