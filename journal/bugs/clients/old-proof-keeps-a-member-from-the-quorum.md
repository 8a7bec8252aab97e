# An old proof of an outage keeps a crowd's member from the quorum

**Status:** fixed.  **Found by:** an independent test of the crowd's rules.

**How it showed.** Two hundred clients voted in an outage, and got [signed refusals](../../signed-refusals.md). The quorum returned 9 s before the cutoff, and their four validators, of 13, then froze.
From 4 to 10 of the votes did not count, and the epoch was only strained. *Computed* for 8 liars of 25, that is 2.4% of all votes, among which the liars can choose.

**Cause.** A vote that had once had a proof asked only three validators in each later round, since the signers counted as asked. But a signature speaks only for 2 s.

**Fix.** The round's end asks f + 1 after a proof too, and begins with those that did not sign.

**Test.** `tests/known/run old-proof-keeps-a-member-from-the-quorum`, and `liars_cannot_use_the_proof_of_an_outage_to_make_a_vote_late_after_the_quorum_is_back`.
