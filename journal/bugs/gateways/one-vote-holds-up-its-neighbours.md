# At a gateway, one slow vote holds up those that were merged with it

**Status:** open.  **Found by:** a review.

**How it shows.** A validator replies once it has answered a whole request. If one vote waits for another validator's lane, the receipts of all that a gateway merged with it wait too. Those votes are in the lane meanwhile, so they count.
Nobody has measured how often that happens.

**Why it is open.** We have not tried a fix. Only the validator knows which vote will be slow, so it would have to reply in parts, which needs a new form of reply.

**Test.** `a_vote_that_the_validator_is_slow_to_answer_holds_up_no_other` is expected to fail.
