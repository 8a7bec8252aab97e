# A TypeScript submitter on a slow link could never vote

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Its key came in an amendment that takes 7 s at 1 Mbit/s. Each vote downloaded 3.8 MB, and failed after 30 s.

**Cause.** A search doubled its servers every 500 ms, even while a reply was arriving. The copies shared the link, and none ended.

**Fix.** A copy of a long reply is set aside after a second, unless it comes twice as fast as the one that is furthest. Bytes earn patience, up to five times as much.
The furthest may be a liar's, so another copy is resumed for good after 10 s, then after 20 s more, and so on, and at once if nothing flows.

**Not chosen.** Not widening while bytes arrive lets a liar hold a fast client for 1,000 s. Resuming a copy every 10 s was tried, and choked a modelled link of 256 kbit/s again.

**Cost.** A liar that sends at least half as fast as an honest server can delay a long read until a resumed honest copy ends, or its own reply passes the limit.

**Tests.** `clients/typescript/test/long.test.ts`, and `tests/known/ts-hedging-floods-slow-link.js`.
