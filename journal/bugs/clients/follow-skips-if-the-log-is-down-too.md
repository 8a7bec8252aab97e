# `batch --follow` skipped batches if the anchor log was down too

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every server was killed after batch 34, and a follower was started. They came back 10 s later, and counted a vote in epoch 35.
The follower began at 40, and did not say that it had skipped any. The same happened with the log and two of four validators down.

**Cause.** [It began with the latest batch of the first server to name one](follow-begun-in-an-outage-skips-batches.md). Servers that may be behind
say `recovering` instead, so the first answer came after the mesh had made up the outage.

**Fix.** It takes the newest header that any server shows, even one that says `recovering`. If that takes over a second, the mesh may have moved on meanwhile.
It then goes back from the epoch in which it was started, over any gaps, by twice `window` agreements. No more than those can have been
[still to come](../../../docs/protocol.md#6-open-epochs-and-gaps).

**Cost.** After a slow start it also shows up to twice `window` batches that were final already, and the gaps between them. It goes back no further than the servers
keep batches, and relies on the reader's clock. A batch that becomes final in the first second counts as one from before the start.

**Tests.** `following_that_begins_while_no_server_answers_skips_no_batch`, in `crates/tidemark/tests/operators/wrong_answers.rs`, and
`validators_that_name_no_latest_batch_still_show_the_newest_epoch`, in `crates/client/tests/hostile/one_word.rs`.
