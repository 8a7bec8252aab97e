# Reads of old batches delayed the newest batch on a stream of one project

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** While 150 readers asked a validator for old fates, each line of `/v1/stream?project=0` came 3 s after the whole batch's line.

**Cause.** Only the whole newest batch had a pool of its own. A project's line queued with the old reads, and built the tree of results for each follower.

**Fix.** The newest batch's tree is built once, in that pool, and each result is proved from it. That serves streams, `results/{project}` and `agreed` alike.
It costs the memory of two batches' results.

**Test.** `a_projects_newest_result_does_not_wait_for_reads_of_old_batches`, in `crates/node/src/api/tests/crowds.rs`.
