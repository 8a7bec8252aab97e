# After one failed write, `outcomes` hung

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The disk was full for a second during a look-up, and the call never returned.

**Cause.** It polled the store for rows that no task still held, and reads succeeded from the cache.

**Fix.** It waits only for look-ups that are under way. After a failed write every call fails, and says to open the fleet again.

**Cost.** The program must reopen its fleet, which then resumes.

**Tests.** None in this repository yet.
