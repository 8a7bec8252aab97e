# Clients that are new to very slow links lose a few votes

**Status:** open.  **Found by:** the simulator.

**How it showed.** With 2.9 s more on every link, the first epoch of seven simulated validators counts 99.4% of its timely votes, and later ones count all.
Validators that are four times slower again count 97.4%.

**Cause.** A new client cannot tell slow links from f silent validators, so it asks f + 1. [They all pack the epoch's last votes](slow-links-multiply-copies.md), and those copies compete with new votes for the leads.
If the clients or the validators lack the processors for f + 1 times the requests, it is an overload too. With 25 real validators on a machine whose load average was over 100, the load ran up to 14 s late, and the worst epoch counted 45%.

**What was tried.** [Having only one of them pack](../../stretched-links.md#the-first-epochs-copies) loses more votes when validators fail. [Counting the lead as a queue](slow-agreements-lose-votes.md) raised the share from 98.6%.

**Test.** `every_timely_vote_is_counted_even_before_clients_know_that_the_links_are_slow`, in `crates/sim/tests/sim/slow_links.rs`, is an expected failure.
