# A wave in mid-epoch that follows many old votes loses a few

**Status:** open.  **Found by:** the simulator.

**How it showed.** Seven validators are sent 60,000 old votes, and then a wave that needs five of the epoch's last six seconds. Since [late votes wait for room](../../late-votes.md), its receipts come 1.2 s sooner,
but 0.25% of its votes get none and are not counted. Before, all were. In another such scene the loss went from 0.09 to 0.41%.

**Cause.** Not found. We guess that a client whose old votes were told `busy` gives its timely one a single try. These clients are not a large crowd's members.

**Test.** `old_votes_are_listed_in_the_time_that_a_wave_leaves_and_cost_it_nothing`, in `crates/sim/tests/sim/intake.rs`, is an expected failure.
