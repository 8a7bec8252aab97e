# `upgrade --cancel` completed the upgrade that it said was withdrawn

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator was trying a release with the same formats when its operator cancelled. It adopted that release at once, and deleted its copy of the old one.

**Cause.** Cancelling deleted the plan. Without one, the trial looked like an operator's restart with a newly installed program.

**Fix.** A cancelled plan stays on record as one that went back, with a mark that hides it from the status. A restart adopts only the installed program, never a copy,
and never a release that has a plan. That also covers postponing, scheduling a third release, and cancelling with `30db6329`, which still deletes the plan.

**What was rejected.** A stage of its own, since the earlier release could not parse the record, and would not start.

**Cost.** A release that was withdrawn, refused or went back is no longer taken up by a restart. It needs `upgrade --now`.

**Test.** `a_trial_whose_plan_is_no_longer_ready_goes_back_whatever_it_has_seen`, in `crates/node/src/upgrade/rule/tests.rs`, and
`a_release_that_is_withdrawn_during_its_trial_stays_out_even_after_a_restart`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
