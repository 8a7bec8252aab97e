# A validator with slow links denied final batches, if the anchor log was on its side of them

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One validator's links to its peers took 6 s each way, and the anchor log could reach only that validator. It said `ready`,
and `not_final` of each batch for the 6 s after it was final. Nobody lied, and nothing was lost.

**Cause.** On slow links a validator [takes the log's word](slow-peers-word-is-old.md) that the next batch is not final. But the log may hear
as late as it does. And [the quorum's word that nobody has signed](ready-signer-denies-a-batch.md) counted however old it was.

**Fix.** Only a peer whose round trip takes under 1.5 s counts for that, as in [an outage](old-heartbeats-show-a-pause.md).

**Cost.** A validator cannot tell its own slow links from a whole mesh that is slow. So while round trips to a quorum take over 1.5 s and a batch is
overdue, no validator names the latest batch or calls a submission pending, and observers say `behind`. Receipts, batches by number, streams from an
epoch and the anchor log are as before. With 0.8 s of delay each way and 8 s epochs, a quarter of the requests for the latest batch were refused, and with 0.6 s none.

**Test.** `nor_does_it_deny_final_ones_on_the_word_of_a_log_that_hears_only_it`, in `crates/protocol/tests/eras/histories.rs`.
