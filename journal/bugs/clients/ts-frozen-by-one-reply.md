# One reply could freeze a TypeScript client for over a minute

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An amendment's `access` was a 16 MB string inside 2,500 lists. The process stopped for 80 s, and took 3.4 GB.

**Cause.** Untrusted JSON went straight to the coders, which turn whatever they get into text or a number.

**Fix.** Each value's type and length are checked before its coder sees it. A reply is not parsed if it is nested too deeply, or has more
lists and objects than its length can honestly hold. That first fix left flat lies: an object with two million names took 2.1 s and 560 MB. So names and listed texts are counted too.

**Cost.** One more pass over each reply. [A third fix](ts-flat-lie.md) followed.

**Test.** `clients/typescript/test/padding.test.ts`.
