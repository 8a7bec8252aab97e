# The TypeScript client trusted its clock too far

**Status:** fixed.  **Found by:** a review, after the same bugs in Rust.

**How it showed.** With a clock under 2 s slow, one server could pass an old batch off as the latest, and `lastAgreed` confirmed it. After a clock had been far ahead, every vote was "too old".

**Cause.** The latest batch was judged with no slack. Forgetting one epoch's votes barred every earlier epoch.

**Fix.** In an epoch's last 2 s, a read of the latest batch asks f + 1 validators for a later one. Only the epochs whose votes are forgotten are barred, and no open epoch is forgotten.
A read now also begins with as many servers as its caller asked for.

**Cost.** A further round trip in those 2 s. A client with no `validators` waits for the next batch instead. If it may not wait, it takes the newest that its servers show.

**Tests.** `clients/typescript/test/clocks.test.ts`.
