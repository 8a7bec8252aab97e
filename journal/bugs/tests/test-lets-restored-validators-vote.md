# A test of rescues had to stop a quorum before it voted

**Status:** fixed.  **Found by:** test runs in which each server was paused at random, for up to half a second.

**How it showed.** `rescue submit` succeeded where it should have asked for `--give-up-before`.

**Cause.** Three validators are put back from backups, and are meant only to fetch the fourth's batches. But all three ran at once, and with the
fourth they are a quorum. The logs show two of them `ready` just before the test stopped them. A validator that has voted since it fetched counts as a witness.

**Fix.** They run one at a time, so there is never a quorum. The test also passes if each is left running for 4 s more.

**Cost.** None. The programs are unchanged.

**Test.** The callers of `assert_fetching_makes_no_witness`, in `crates/tidemark/tests/disks/last_copies.rs`.
