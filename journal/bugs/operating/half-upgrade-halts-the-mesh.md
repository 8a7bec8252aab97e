# One crash after a partial upgrade halted the mesh

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Three of four upgraded, and made a batch. One of them crashed. Two stayed in the new format and one in the old, with no quorum.

**Cause.** A validator adopted the program for good after one batch, which a bare quorum can make.

**Fix.** It can go back until every member has been linked with it through three batches.

**Cost.** See [the design](../../reversible-upgrades.md#cost).

**Test.** `two_of_three_who_upgraded_go_back_to_the_fourth_when_the_third_dies`, in `crates/tidemark/tests/upgrades/splits.rs`.
Also `the_honest_regain_a_quorum_by_themselves_whoever_has_scheduled_what`, in `crates/node/src/upgrade/rule`.
