# Anchoring stopped for as long as a moved log's old address kept its connections

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log hung, was started at another address, and its name was pointed there. Nothing was anchored until
the old process was killed.

**Cause.** A connection was replaced only when it closed. A timeout, a proxy's 502 and `busy` all kept it, so the name was
never looked up again.

**Fix.** A server that is used without a client, as validators use the log, drops its connection after such a failure.

**Cost.** One new connection for each failed request.

**Test.** The three tests in `crates/client/tests/hostile/moved.rs`.
