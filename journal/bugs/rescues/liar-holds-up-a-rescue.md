# One liar could hold up `rescue sign` for over a minute, or make it take hundreds of megabytes

**Status:** fixed.  **Found by:** a review.

**How it showed.** A server claimed a later batch with a million results, which nobody had signed. When it sent them slowly, `rescue sign` took 77 s.
When it sent them all, the command grew from 20 to 225 MiB. `rescue submit` runs the same code.

**Cause.** Before a rescue, final batches are copied from running servers to the anchor log. Verifying them was left to the log, so a
header that was made up could set how much the command would read, and how long it would wait.

**Fix.** The command fetches the header first, and reads the results only if a quorum has signed it. Their size limit comes from that header.

**Cost.** One more request for each batch that is copied. A liar can still use up the usual 8 s for each of a few requests.

**Test.** `a_rescue_reads_no_results_on_the_word_of_a_header_that_nobody_signed`, in `crates/tidemark/tests/disks/lying_servers.rs`.
