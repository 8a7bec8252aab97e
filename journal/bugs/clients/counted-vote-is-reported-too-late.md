# A fleet called a vote that had counted too late

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It died between sending the vote and saving its receipt, and restarted after the late window.

**Cause.** It took `too_late` as the end of a resumed vote, which the earlier run may have got listed.

**Fix.** It first asks for that vote's fate, and makes a receipt of the proof.

**Cost.** A read for each such vote. At first, [a fate that nobody proved](fate-unproved-is-too-late.md) was still reported as `too_late`.

**Tests.** `a_vote_that_counted_unheard_gets_its_receipt_after_the_late_window`.
