# After a rescue, a liar could answer a resent submission with a void receipt

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A rescue replaced a batch. Half a minute later a new client sent one of its submissions again, and a liar replayed the old receipt.
The client called the submission saved, and the rescued mesh never got it.

**Cause.** The clients [ask the anchor log about rescues](../../readers-and-rescues.md) before they believe an old batch. They did not for a receipt, so that a log
that hangs could not delay one.

**Fix.** They now ask before they accept a genuine receipt whose epoch ended over 20 s ago, at most every 20 s.

**Cost.** If the log hangs, such a receipt waits up to 2 s. A receipt for the present epoch never waits.

**Test.** `a_liar_cannot_answer_a_submission_with_an_old_receipt_that_a_rescue_has_voided`, in `crates/client/tests/hostile/eras.rs`, and its twin in
`clients/python/tests/test_eras.py`.
