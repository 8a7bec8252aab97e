# Intact disks were taken for old ones if f + 1 validators had once started without them

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** Two of four machines booted with no volume mounted. When they got their disks back, the mesh stayed stopped,
and needed a rescue.

**Cause.** Each counted itself in the quorum that it asks at a start, and announced a new incarnation. Its real disk was then
behind what its peers remembered.

**Fix.** A validator that has forgotten does not count itself, so once f + 1 have forgotten none of them announces anything.

**Cost.** A new disk must reach a whole quorum of the others.

**Test.** `disks_that_were_not_mounted_at_one_start_are_not_taken_for_old_ones`, in `crates/protocol/tests/eras/histories.rs`.
On real processes: `two_validators_that_once_started_without_their_disks_go_on_when_they_get_them_back`, in `crates/tidemark/tests/disks/returns.rs`.
