# A test of a wrong genesis could ask a server that had no batch yet

**Status:** fixed.  **Found by:** test runs on a busy machine, in which the test's own process was paused at random.

**How it showed.** Once, `registry show` with another network's genesis exited with 3, "the registry may have changed", and not with 1.

**Cause.** That message needs an answer that the client accepts, and with a wrong genesis the only such answer is "I have no batch". The test waited
until one server had batch 0, so another could still lack it. This is from reading the code; the servers' logs were not kept.

**Fix.** The test waits until every server has a batch.

**Cost.** None. The programs are unchanged.

**Test.** `a_read_with_a_wrong_url_or_another_networks_genesis_exits_with_1`, in `crates/tidemark/tests/operators/no_servers.rs`.
