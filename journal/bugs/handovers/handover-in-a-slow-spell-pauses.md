# While agreements are slow, a new committee's first epochs count no vote

**Status:** open, after a partial fix.  **Found by:** an independent test of slow agreements, on real processes.

**How it showed.** Agreements took four epochs, and every epoch counted its votes. After a change of committee, the new era's first four epochs counted none.
`amend sign` and `amend submit` also refused on such links, since every validator was over `window` epochs behind the clock.

**The promise.** D59: a change of committee causes no pause.

**Cause.** A new seat took part only in the schedule's first `window` places until the last era was over. With such a lag, those epochs had ended by then.

**Fix.** It now takes part as soon as [its own committee's reach](../../open-epochs.md#why-it-is-safe) allows, and keeps the schedule as wide as it finds it. The commands compare a validator with the anchored header, if that is wide and covers the present epoch.

**What is left.** On real processes two epochs are still lost, where four were. We take the cause to be the new seats' start, which needs several round trips after the handover is final.
Digests that propose a handover could ask for twice the width. That would double the wait for every such handover, and was not built.

**Tests.** `tests/known/run handover-in-a-slow-spell-pauses` is expected to fail. The part that is fixed has `a_handover_costs_a_slow_mesh_no_epoch` and `a_new_disk_sits_out_what_it_did_for_the_new_committee_while_the_old_one_was_at_work`.
