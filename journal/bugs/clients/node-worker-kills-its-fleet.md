# A fleet died if it shared its log's pipe with a Node.js program

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `(node worker.js | tidemark submit --keys keys --json) 2>&1 | tee log` exited at its first large block, with "Resource temporarily unavailable". Every later vote was lost.

**Cause.** Node.js makes a pipe non-blocking, and that holds for all who share it. We took a full pipe for a failure. An empty one likewise ended the fleet's input.

**Fix.** Every command's output, the servers' logs and the fleet's input wait until the pipe is ready. Clearing the flag would have changed the pipe under the other program, which can also set it again.

That first fix missed notices, such as "Still waiting", for which Rust's `eprintln!` panics on a full pipe. The program now has its own macro of that name, so that no new notice can bring the bug back.

**Cost.** Up to 5 ms whenever such a pipe was full or empty.

**Tests.** `all_gets_through_a_channel_that_is_non_blocking_at_both_ends` and `a_notice_waits_for_a_standard_error_that_is_full_and_non_blocking`.
