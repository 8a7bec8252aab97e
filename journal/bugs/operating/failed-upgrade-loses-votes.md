# An upgrade that goes back costs some of an epoch's votes

**Status:** open.  **Found by:** a test on real processes.

**How it shows.** With 16 of 25 switching, 73% of an epoch's timely votes counted. All had receipts, and the rest were listed as late.

**Cause.** For an epoch neither format has a quorum, and that includes a cutoff.

**What was tried.** Nothing in code. The cure is a release that speaks both formats, which is up to the one that brings the next format. This release brings none.

**Test.** `every_timely_vote_counts_in_an_upgrade_that_goes_back`, in `crates/tidemark/tests/upgrades/main.rs`, is expected to fail.
