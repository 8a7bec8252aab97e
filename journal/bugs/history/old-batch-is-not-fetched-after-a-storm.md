# A validator could go on lacking an old batch that a peer had

**Status:** fixed.  **Found by:** the simulator, in one seed of 200,000.

**How it showed.** Long after the faults of seed 6070727 at `9782bf0`, which end with a rescue, one of seven validators still lacked batch 4, which a peer had. No other rule was broken.

**Cause.** The search was slow, and was not stuck. Every disk had been lost, and a liar gave batch 4 to some validators only after this one had asked them for it. The hole was epochs 0 to 5.
The backfill asks every source for one epoch before it tries another, and doubles its wait with each source that it asks, even if the last refused at once. The liar was asked last, and
kept silent, so each epoch took 12.5 s. The search went through 0, 3 and 5 by halving, and then swept 1, 2 and 3. Batch 4 was next, about a second after the simulator's limit.
An honest peer had named it as a lead 74 s before, but only the sweep followed leads. More liars that keep silent would make each step longer still.

**What was weighed.** If leads came before the halving, a liar could name false ones, and so keep the search from an honest peer. A shorter wait would have entries
given up sooner while a slow honest peer is sending them. Neither was built. Both change the search, which is slow for a reason: it decides when entries are given up.

**Fix.** The search is as it was. Beside it, once nobody has given a piece's first batch, each source that named a lead is asked for that lead. Nothing waits for the answer.
Sources take turns, so a false lead delays the true ones by 3 s, and the search not at all.

**An attempt to break it.** In a hole of 190 batches, one peer had batch 18. A liar named the hole's last batch and gave it, again and again, and each time the search began anew.
We tried four kinds of such liar, in four orders of the peers. Batch 18 came within 4.25 s in all 16 runs. Without the fix it took from 270 s to over 10,000 s.

**Cost.** At most one more request every 3 s for each piece whose start is lost, and one to the anchor log if a retired committee signed the batch.

**Test.** `a_batch_that_a_peer_has_named_is_fetched_without_waiting_for_a_liar_at_each_epoch` and the test after it, in `crates/protocol/src/follower/tests/holes.rs`.
