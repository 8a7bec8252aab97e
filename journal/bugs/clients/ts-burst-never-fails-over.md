# A TypeScript burst failed every vote that began at a hung validator

**Status:** fixed, and never released.  **Found by:** a tester on real processes.

**How it showed.** With one validator of four stopped, a quarter of 4,000 votes failed as `unavailable`, given 5 s of patience.

**Cause.** [Our fix for bursts](ts-burst-is-late.md) made each copy wait behind the whole burst, while the vote's patience ran. So it was given up just as its copy left.

**Fix.** The time that a copy waits for its turn uses up no patience.

**Cost.** In a burst, a vote that nobody answers fails later by that time.

**Test.** "a burst that outlasts the patience still fails over from a validator that hangs", in `clients/typescript/test/submitting.test.ts`.
