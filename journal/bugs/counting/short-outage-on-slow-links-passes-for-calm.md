# On very slow links, an outage of a few seconds passes for calm

**Status:** open.  **Found by:** the simulator, in a spell of slow agreements.

**How it showed.** With links of 2.6 s each way and epochs of 6 s, two of 200 seeds had a partition that left no quorum for 3 and for 6 s. Their epochs were calm, so they would have published close results.

**Cause.** By reading, a validator counts a silence as an outage only after 1.5 s or two round trips, whichever is longer. On those links that is about 10 s.

**What was tried.** Nothing. A shorter limit would take the usual jitter of such links for an outage.

**Test.** `an_outage_of_a_few_seconds_troubles_its_epoch_on_slow_links_too`, in `crates/sim/tests/sim/slow_spells.rs`, is expected to fail.
