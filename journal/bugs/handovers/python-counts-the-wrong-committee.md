# Python let the liars of a larger next committee refuse a vote for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Four validators handed over to seven, of which two lied. A vote at the boundary was sometimes refused as `revoked`.

**Cause.** The client had gone on to ask the seven, but took f from the four, who were in office by its clock.

**Fix.** It takes f from the committee that it is asking.

**Cost.** None.

**Test.** `test_the_liars_of_a_larger_next_committee_cannot_refuse_a_submission_for_good`, in `clients/python/tests/test_one_liar_more.py`.
