# A cut at an upgrade's first batch stranded a validator

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Only one validator saw that batch before the network failed. The others went back and gave up, and it stayed in the new format.

**Cause.** Each side decided for good, on its own view of one batch.

**Fix.** Neither side settles without every member, and one that is alone tries both programs.

**Cost.** See [the design](../../reversible-upgrades.md#cost).

**Test.** `if_all_have_scheduled_it_none_is_left_out_and_all_settle_alike`, in `crates/node/src/upgrade/rule`.
