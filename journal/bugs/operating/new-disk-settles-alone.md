# A validator with a new disk completed an upgrade alone, and was stranded

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** While an upgrade waited for a latecomer, one validator's disk failed. The others lost their quorum, and went back.
With its new disk it adopted the new release, and stayed `recovering`. With the old release installed again, it did not start.

**Cause.** [An upgrade that has made batches can still go back](../../reversible-upgrades.md). But a start with no copy of the old program took it for final, and so did a restart with a patch of the new release.

**Fix.** Neither ends the plan. A patch takes the next program's place in it. A new disk gets the old release's label, and the new release runs on it for as long as there is no copy to go back to.
Without a quorum, it logs which release to install. By reading, the old program would also have ended the plan when it renewed its own copy, which it no longer does.

**Cost.** The old program was lost with the disk, so the operator must install it, and only then does the validator recover. Scheduling the next upgrade still completes the last, as the guide says, since there is room for only one way back.

**Tests.** `one_whose_disk_is_replaced_during_an_upgrade_can_still_go_back_with_the_rest`, in `crates/tidemark/tests/upgrades/splits.rs`, and
`and_one_that_mends_a_release_whose_upgrade_waits_for_an_absent_member`, in `crates/node/src/upgrade/rule/tests.rs`.
