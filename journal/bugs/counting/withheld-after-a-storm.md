# Soon after faults or a handover, an epoch that seems healthy withholds results

**Status:** open.  **Found by:** the simulator.

**How it showed.** In 9 of 16,000 drawn runs, the audit found `withheld_without_cause` in one of the first epochs after the storm. No hash was wrong.

**Cause.** Not settled. No validator had shown a sign of strain.

- In six runs a new era had just begun. In four of them its validators began to serve within a second of the epoch's start, so they may not have vouched for its first slices. That would be a real cost of a late handover.
- In three, the storm had ended less than two epochs before. The audit takes one receipt as proof that the mesh has resumed, but a `listed` receipt needs no quorum. So those may be the audit's mistake.

Until that is known, runs with faults or handovers count this and do not fail. More than 24 in 16,000 fail the test of those seeds.

**Test.** `no_healthy_epoch_withholds_a_result_after_a_storm`, in `crates/sim/tests/sim/seeds.rs`, is an expected failure.
