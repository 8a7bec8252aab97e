# A lying proposer can make single epochs take over 3 s

**Status:** not a bug.  **Found by:** the simulator.

**How it shows.** When a liar is the favourite, [that epoch's batch is slow](../../../docs/subset.md#what-it-can-cost).

**Cause.** Its lag counts against it only afterwards. [The order of favourites](../../favourite.md) makes such epochs rare. We have tried nothing further.

**It has no expected failure.** We played the slowest rehearsed plan of five lying favourites in the subset's own model, under the coins of 1,300 epochs in all, and none took over 3 s.
The slowest that the tests of patient liars show is 2.95 s.

**Why it breaks no promise.** We promise a median lag, and that liars do not set the pace. A batch that takes 3 s of an epoch's 12 delays no other. It misses only our own target for the worst lag.

**Tests.** `liars_cannot_win_the_favourites_seat_again_and_again` and `a_favourite_that_shows_its_pick_to_few_does_not_set_the_pace`, in `crates/sim/tests/sim/attacks.rs`, check the promise.
