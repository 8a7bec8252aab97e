# In an outage, the TypeScript client could not read a project that was added after the genesis

**Status:** fixed.  **Found by:** a tester, in a browser against real processes.

**How it showed.** With two validators of four down, the status page's lookup of an anchored epoch failed with "No server proved the latest batch".
A founding project's result in the same batch was shown.

**Cause.** The client looked the project up for the present epoch, whichever one was read. That needs a recent header, and it asked only for `latest`,
which a validator without a quorum refuses.

**Fix.** `result` and `followProject` look the project up for the epoch that they read, for which any header from then on will do. A server that
refuses `latest` is asked for that epoch's own header. Only the latest header can still show that a project does not exist.

**Test.** "in an outage, a project that an amendment added is read from …", in `clients/typescript/test/projects.test.ts`.
