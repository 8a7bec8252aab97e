# A validator that held a replaced handover could learn of the rescue only from the anchor log

**Status:** fixed.  **Found by:** a review.

**How it showed.** It reached every validator but not the log, and kept its replaced batches for good.

**Cause.** Only the log could make a process drop an era, or else a retired committee's keys could undo all that came
after it.

**Fix.** A process also drops an era if f + 1 members of its newest committee have signed a batch since the rescue. One
of them is honest.

**Cost.** None.

**Test.** `a_validator_that_holds_a_replaced_handover_learns_of_the_rescue_from_its_peers` and
`but_retired_keys_and_one_member_cannot_make_it_drop_its_era`, in `crates/protocol/tests/eras/aftermath.rs`.
