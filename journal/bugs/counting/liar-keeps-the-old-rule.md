# One liar could keep void epochs off, in a new network too

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** While one honest validator had never been heard, a member that said that it was on trial let one vote decide an outage's epoch. A handover brought that back.

**Cause.** The switch waited for a quorum to say that they could not go back, and began afresh in each era.

**Fix.** [The new switch](../../troubled-epochs.md#the-switch) is on unless more than f peers are on trial, and a trial no longer waits for ever.

**Cost.** A member that has not upgraded 50 epochs after the others counts among the faulty.

**Test.** `a_liar_in_a_bare_quorum_cannot_keep_the_earlier_rules_even_across_a_restart`, in `crates/protocol/tests/counting/upgrades.rs`.
