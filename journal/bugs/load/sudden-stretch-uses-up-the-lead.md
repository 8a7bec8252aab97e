# Links that slow down by seconds at once cost some votes

**Status:** open.  **Found by:** the simulator.

**How it showed.** Every link of seven validators became 2.9 s slower, in the middle of their share of the rated load. They gave 38,665 requests `no_quorum`, and all seven said `busy` too. That epoch counted 97.7% of its timely votes.

**Cause.** Nothing comes for 2.9 s, which looks like a cut, and a validator that is cut off must refuse. Heartbeats then take another round trip to measure the links.
By reading, the beat meanwhile stays at 40 ms, so a lane uses up the 64 parcels of its lead in 2.6 s of every 6.

**Test.** `not_even_if_they_slow_down_by_seconds`, in `crates/sim/tests/sim/refusals.rs`, is an expected failure.
