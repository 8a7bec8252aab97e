# TypeScript's `lastAgreed` confirmed an old hash once `maxLagMs` was raised

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators lost the anchor log, and agreed on a newer hash. The client confirmed the older one, on the log's word.

**Cause.** Any batch within `maxLagMs` was taken for the true latest.

**Fix.** Only the batch of the last epoch that has ended can confirm. If the first answer is older, every server is asked for that batch. If
none has it, the newest hash that they prove is given, unconfirmed.

**Cost.** During an outage, nothing is confirmed.

**Test.** The last three in `clients/typescript/test/projects.test.ts`.
