# Commands that read exited with 1 when every server was down

**Status:** fixed.  **Found by:** a tester, by reading.

**How it showed.** `batch`, `registry show`, `projects` and `score` gave the code that also means "not final", "no such project" or "not registered".

**Cause.** Only `agreed` told the servers' trouble from a mistake.

**Fix.** All five share that rule, and exit with 3.

**Cost.** A script that looked for exactly 1 in an outage must look for 3.

**Test.** `a_read_that_no_server_answers_exits_with_3_and_a_mistake_with_1`.
