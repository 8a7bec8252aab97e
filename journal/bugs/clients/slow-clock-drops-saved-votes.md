# A fleet that restarted with its clock behind deleted its saved votes

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Each failed as "more than one ahead of this machine's clock", and no later run sent it.

**Cause.** The first outbox (`faff3041`) checked a resumed vote against the clock again, so that one from a fast clock would not be tried for ever.

**Fix.** A saved vote is given up as early only if the validators say so too.

**Cost.** Such a vote is tried for as long as no validator answers.

**Tests.** `a_resumed_vote_is_sent_although_the_clock_has_gone_back`.
