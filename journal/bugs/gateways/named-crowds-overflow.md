# Clients that named their crowds made a healthy validator's gateway say `recovering`

**Status:** fixed.  **Found by:** a design review.

**How it showed.** In a wave of 3,000 clients with varied `Tidemark-Crowd` headers, a sixth to a half were refused, bystanders too.

**Cause.** Each set of validators had a queue, so nothing was merged, and the one connection failed every request past 1,024.

**Fix.** Votes are merged by how many of their crowd stand ahead of this validator, which is all that it reads from the header. Timely votes have eight connections. A request that finds no place is `busy`, and the validator hears of that as strain.

**Cost.** One client's crowd is named for all in its request. If a validator in front is down, ours may pack a copy too early, or wait one turn in vain.

**Test.** `all_the_crowds_that_clients_can_name_make_four_kinds`, `timely_votes_that_find_no_place_are_busy_and_the_validator_hears_of_it`.
