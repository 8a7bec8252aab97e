# A fleet reported counted votes as failed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It restarted after the late window, before its network was up. It ended 125 votes with an error, for good, although its store had their receipts.

**Cause.** With the first outbox (`faff3041`), a resumed vote finds its receipt by numbers that may need a look-up. A failed look-up, or a removed key, ended it first.

**Fix.** Trouble that may pass never takes a resumed vote out of the outbox, and its error says that it may have a receipt. The key is needed only for signing.

**Cost.** Such a vote is reported by each run, until one reaches the mesh.

**Tests.** `a_run_that_reaches_no_server_leaves_an_old_vote_to_the_next`, `an_unreported_receipt_is_reported_although_its_key_has_been_removed`.
