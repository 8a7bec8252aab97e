# Every audit passed a minority's hash

**Status:** fixed.  **Found by:** a run on separate machines, whose results were compared with what its clients had sent.

**How it showed.** An epoch counted 27% of its timely votes, and 15 projects got a dissenter's hash. The audit reported no violation. It also called a void epoch's entries on time, although all were listed as late.

**Cause.** The audit, both checkers and the simulator recounted only what a batch lists. They also excused what the documents excused: liars counted towards a quorum, any liar excused any overdue vote, and a void epoch passed unless the two before it were sound too.

**Fix.** All four [compare each result with the votes that were sent](../../full-turnout.md), and those allowances are gone.

**Cost.** None to a network. The audit sorts each epoch's votes twice more.

**Test.** `a_hash_is_wrong_if_the_votes_that_were_kept_out_outvote_it_or_tie_with_it` and the others in `crates/lab/src/audit/tests/turnout.rs` and `trouble.rs`.
