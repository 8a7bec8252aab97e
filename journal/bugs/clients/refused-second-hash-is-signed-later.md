# A second hash that a fleet had refused was signed by its next run

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A submitter and a fleet of one client had the same key. The fleet reported `SecondHash`, the process died, and the next run cancelled the first vote.

**Cause.** The first outbox (`faff3041`) saved every vote, and the client's objection was only in memory.

**Fix.** The transaction that meets the objection removes the vote. A fleet also reads the user's record of signed votes.

**Cost.** A crash just then loses the report of that refusal.

**Tests.** `a_hash_that_the_client_objected_to_is_not_signed_by_the_next_run`.
