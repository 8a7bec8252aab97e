# A replaced key overwrote the saved vote of the key in force

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Both keys were given one vote. After a crash only the old key's was resumed, and refused.

**Cause.** The store had one unanswered row for each submitter's number, which held the last key.

**Fix.** [The outbox](../../fleet-outbox.md) has a row for each vote that was given.

**Cost.** A resumed vote may wait for a look-up.

**Tests.** `a_key_and_its_replacement_each_resume_their_vote`.
