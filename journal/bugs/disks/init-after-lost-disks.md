# `init` passed off lost disks as new ones, so their validators could sign twice

**Status:** fixed.  **Found by:** a review.

**How it showed.** Every operator wiped the data folder, ran `init` and started. The validators voted again in an epoch for
which they had given receipts.

**Cause.** `init` looked only at the data folder. One such validator is found out by its peers, who remember its position. If
too many do it, nobody remembers.

**Fix.** A validator notes in its key folder that its key has voted, before the first vote is sent. `init` then makes no
mark, and says that the folder counts as a lost disk. For a founder, the key folder's older records show the same.

**Cost.** One more file, `network-….voted-…`. To begin a test network again from the same genesis, remove that too.

**Test.** `init_does_not_pass_off_lost_disks_as_new_ones`, in `crates/tidemark/tests/operators/mistakes.rs`.
`operators_who_forgot_init_can_all_begin_again` guards the fix.
