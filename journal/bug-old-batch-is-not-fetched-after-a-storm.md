# A validator can go on lacking an old batch that a peer has

**Status:** open.  **Found by:** the simulator, in one seed of 200,000.

**How it showed.** Long after the faults of seed 6070727, which end with a rescue, one of seven validators still lacked batch 4, which a peer had. No other rule was broken.

**Cause.** The search was slow, and was not stuck. Every disk had been lost, and a liar gave batch 4 to some validators only after this one had asked them for it. The hole was epochs 0 to 5.
The backfill asks every source for one epoch before it tries another, and doubles its wait with each source that it asks, even if the last refused at once. The liar was asked last, and
kept silent, so each epoch took 12.5 s. The search went through 0, 3 and 5 by halving, and then swept 1, 2 and 3. Batch 4 was next, about a second after the simulator's limit.
An honest peer had named it as a lead 74 s before, but only the sweep follows leads. More liars that keep silent would make each step longer still.

**Why it is open.** Two cures were weighed, and neither was built. If leads came before the halving, a liar could name false ones, or give one batch at each, and so keep the search from an honest
peer that has the rest. A shorter wait would have entries given up sooner while a slow honest peer is sending them.

**Cost.** Time, and only in a hole whose first batch nobody has. The peer keeps the batch and serves it meanwhile.

**Test.** `a_validator_fetches_every_old_batch_that_a_peer_has`, in `crates/sim/tests/known_faults.rs`, is expected to fail.
