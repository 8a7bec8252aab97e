# One vote for the old era got a whole request refused at a newcomer

**Status:** fixed.  **Found by:** a review.

**How it showed.** In a test, a newcomer whose era was about to begin refused a vote for its own first epoch, because the request also held one for the epoch before.

**Cause.** A newcomer leaves the old era's votes to the old committee, and judged that for the whole request.

**Fix.** It refuses only those votes, and relays the rest to its seat, as a staying member does.

**Cost.** None.

**Test.** `a_newcomer_takes_a_vote_for_its_first_epoch_although_an_earlier_one_comes_with_it`, in `crates/protocol/tests/eras/refusals.rs`.
