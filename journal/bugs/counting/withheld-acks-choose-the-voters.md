# Liars that withheld their acks chose who voted

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** While one honest validator was down, the liars served only their friend, who won "1 of 1" against 20.

**Cause.** Time in which acks were overdue counted as attendance.

**Fix.** [Troubled epochs](../../troubled-epochs.md): a validator takes votes only while a quorum acks them.

**Cost.** See [the design](../../troubled-epochs.md#what-it-costs).

**Test.** `withheld_acks_let_no_liar_choose_the_voters`, in `crates/protocol/tests/counting/outages.rs`.
