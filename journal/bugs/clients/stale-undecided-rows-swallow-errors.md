# A store that went to `30db6329` and back ended saved votes with no report

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An outage left votes undecided. The old program cleared those, saved 24 others, and was killed. The new one then reported none of the 24.

**Cause.** Our own fix, `06a7784c`, marked undecided votes by their rows' numbers, which the old program had used again.

**Fix.** The mark is a copy of the vote, and is dropped at a start unless its row still matches.

**Cost.** An undecided vote is stored twice.

**Test.** `a_row_that_an_earlier_release_has_removed_or_used_again_is_not_undecided`, in `crates/client/src/fleet/store.rs`.
