# A fleet gave a counted vote up while its batch's only keeper was down

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Three validators had pruned the epoch of a resumed vote, and the fourth was down. The fleet said that the vote "may have been counted", and never asked again.

**Cause.** It took `not_kept` from most servers for the last word.

**Fix.** The vote is undecided until every server has said so. At first we applied that only to batches that were pruned. It holds for entries that were lost too: the fleet asks every keeper once more before it gives up.

**Cost.** While a validator stays away or lies, and the rest have pruned the batch, each run reports that vote again.

**Test.** `a_vote_whose_batch_most_have_deleted_waits_for_the_validator_that_is_down`, and `a_vote_whose_entries_most_have_lost_waits_for_the_validator_that_is_down`.
