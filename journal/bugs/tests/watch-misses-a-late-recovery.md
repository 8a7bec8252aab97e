# The simulator blamed a validator for recovering from a real loss

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** Seed 8058, with four validators, failed with "v1 recovers, though it has lost nothing since it last said that it votes, in era 1".

**Cause.** The watch was wrong. A power cut took the last step from validator 1's log. No answer at its start showed that step, so it served, [as one of the f](../../../docs/promises.md#the-fault-model).
A later answer did show it, 12 ms afterwards, and it went back to `recovering`. A handover followed. A seat after one that has forgotten must sit out too, and this one did.

The watch counted such a validator as forgetful again only at the mark `Forgot`, which comes once it has heard a new quorum. Here the handover came first.

**Fix.** The watch also takes the phase for that, but only in an era in which it has itself taken something from that validator's disk. One that recovers with no loss still fails a run.

**Cost.** None. The product is unchanged.

**Test.** `a_validator_that_learns_late_of_its_loss_may_go_on_recovering_in_the_next_era`, in `crates/sim/tests/sim/seeds.rs`. It replays that seed, so a change to the protocol's timing may lead it away from this case.
