# A change of committee made every rescued validator fail `/readyz`

**Status:** fixed, and never released.  **Found by:** a tester on real processes.

**How it showed.** Three of four were rescued without the one that had the only old attestations. They changed a limit, and all said `recovering` for the two epochs until it took force.

**Cause.** [Our fix](rescued-vote-without-attestations.md), in `a0d90d2d`, named absentees by their numbers in the newest era. While that era was only announced, it knew of none.

**Fix.** It goes by their keys. That costs nothing.

**Test.** `a_change_of_committee_does_not_have_the_rescued_wait_for_an_absentee_again`, in `crates/tidemark/tests/disks/rescued_attestations.rs`.
