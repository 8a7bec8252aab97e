# A counted vote failed if the store was tidied before its report

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A program never collected a vote's report, and the store later deleted that epoch. The next run reported the vote as too late.

**Cause.** The vote was taken up as if it were new, and nothing is signed for a deleted epoch.

**Fix.** It is still not signed, but the fleet asks for its fate, and makes a receipt of the proof.

**Not chosen.** To keep an epoch until all its votes are reported would let a program that reads no reports stop the tidying.

**Cost.** A read for each such vote.

**Test.** `tests/known/tidying-fails-an-unreported-vote.py`.
