# When every link is slow, each submission is sent round several times

**Status:** open.  **Found by:** the simulator.

**How it showed.** With 2.9 s more on every link, validators sent each other 116 copies of each submission. The least is 24, and the target 30.

**Cause.** A client that hears nothing asks more validators, and each packs the submission before the first lane's copy has reached it.

**What was tried.** Nothing. A client must have asked f + 1 validators by 1.3 s, in case f are silent, and it cannot tell that from slow links until
it has seen f + 1 slow answers. A validator cannot tell a first request from a second. The copies stop once each client has learned: they were 162
in the first slow epoch and 116 in the second, and on real machines 25 from the eighth. A cure needs a second request to name the first validator.

**Test.** `when_every_link_is_slow_each_submission_is_still_sent_round_about_once`, in `crates/sim/tests/sim/intake.rs`.
