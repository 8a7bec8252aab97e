# While agreements are slow, a TypeScript worker's votes are all late

**Status:** fixed.  **Found by:** an independent test of slow agreements, on real processes.

**How it showed.** Agreements took four epochs. A running worker, whose key and project had come by an amendment, voted at the start of each epoch. In nine calm epochs all nine votes were late.
A fleet's votes all counted on the same links.

**The promise.** D105 and D106: a hash is that of all the votes that were sent in time, and slow agreements take no result away. These epochs withhold nothing, so the other clients' votes alone decide.

**Cause.** Before each vote, `#lookUp` in `registry.ts` wanted a header at most `window` epochs before the vote's, or one that is the latest by the clock. It did not read how far the header's `schedule.open` reaches.
With such a lag, that header came after the vote's cutoff.

**Fix.** A header holds for every epoch that it leaves open. A key or name that the last header lacks had the same wait, so any header with a new amendment is now tried too. Only a denial still needs the latest batch.
The Rust client's look-ups already went by the schedule.

**Tests.** "while agreements are slow…", in `clients/typescript/test/handovers.test.ts`.
