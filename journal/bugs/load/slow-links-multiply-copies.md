# When every link is slow, each submission is sent round several times

**Status:** open.  **Found by:** the simulator.

**How it showed.** With 2.9 s more on every link, validators sent each other 116 copies of each submission. The least is 24, and the target 30.

**Cause.** A client that hears nothing asks more validators, and each packs the submission before the first lane's copy has reached it.

A client must have asked f + 1 validators by 1.3 s, in case f are silent, and it cannot tell that from slow links until f + 1 have been slow.
The copies stop once each client has learned: they were 162 in the first slow epoch and 116 in the second, and on real machines 25 from the eighth.

**What was tried.** We let a submitter's next request learn from one that is still waiting. That brought the second epoch to 87, and left the first
as it was, so it was not kept. Most of the rest were clients whose first request had been refused quickly by some validators, and so had taught them nothing.

A second request could name the first validator, so that the others wait for its copy. But they must not trust that validator with the vote, so at
the cutoff they would pack all that is not yet known to be safe. Learning that takes a round trip at least, which here is half an epoch.
About half of the copies would remain, unless we let a lying validator make votes late.

**Since then.** [A hasty failover now waits for the first validator's copy](../../crowds.md#slow-links), and relies on it. That leaves 62 deliveries in the first epoch, and 30.2 in the second.
[If that copy is late, only one of the others now packs](../../stretched-links.md). The test has 55 and 26. What is left is the price of counting the last votes of a first validator that has died.

**Test.** `when_every_link_is_slow_each_submission_is_still_sent_round_about_once`, in `crates/sim/tests/sim/slow_links.rs`.
