# A key's late votes left no room for its timely one

**Status:** partly fixed.  **Found by:** a review of [an earlier fix](../clients/late-backlog-displaces-timely-votes.md).

**How it showed.** In a scripted mesh with three of four validators up, a key's late votes used its allowance at each in turn. Its timely vote then got `over_quota` from all three.

**Cause.** Late votes and timely ones share one allowance in each lane.

**Fix.** Half an allowance is enough for an epoch's timely votes. A validator keeps that half from late votes, if no reachable peer's lane has it left.

**Not chosen.** Keeping half in every lane would need no knowledge of the others. But a program that sends a whole allowance of late votes to one validator would then be refused.

**Cost.** In such a mesh, half an allowance of late votes waits for the next epoch, and may expire.

**What is left.** If late votes fill every live lane at the same moment, no validator has yet seen the others' parcels.

**Tests,** in `crates/protocol/tests/eras/debts.rs`. `late_votes_that_go_to_every_live_validator_in_turn_leave_room_for_a_timely_one` passes. `so_do_those_that_go_to_them_all_at_once` is an expected failure.
