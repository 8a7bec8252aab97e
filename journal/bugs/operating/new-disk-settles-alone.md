# A validator with a new disk completes an upgrade alone, and is stranded

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** While an upgrade waited for a latecomer, one validator's disk failed. The others lost their quorum, and went back.
With its new disk it adopted the new release, and stayed `recovering`. With the old release installed again, it did not start.

**Cause.** [An upgrade that has made batches can still go back](../../reversible-upgrades.md). But three paths take `Plan::has_worked` for final:
a start with no copy of the old program, a restart with a patch of the new release, and scheduling the next upgrade.

**What was tried.** Nothing yet. Asking the peers first would mend only this order of events, since they can also go back later.

**Cost.** The mesh is a validator short until that operator acts. Nothing is lost. `30db6329` halts in the same scene.

**Test.** `tests/known/run new-disk-settles-alone` is expected to fail. CI does not run it.
