# Commands that read exited with 1 when every server was down

**Status:** fixed.  **Found by:** a tester, by reading.

**How it showed.** `batch`, `registry show`, `projects` and `score` gave the code that also means "not final", "no such project" or "not registered".

**Cause.** Only `agreed` told the servers' trouble from a mistake.

**Fix.** All five share that rule, and exit with 3. At first they also did so with a wrong URL or another network's genesis, which no waiting mends.

**Cost.** A script that looked for exactly 1 in an outage must look for 3.

**Tests.** `crates/tidemark/tests/operators/no_servers.rs`.
