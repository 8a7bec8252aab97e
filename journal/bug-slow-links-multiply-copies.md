# When every link is slow, each submission is sent round several times

**Status:** open.  **Found by:** the simulator.

**How it showed.** With 2.9 s more on every link, validators sent each other 116 copies of each submission. The least is 24, and the target 30.

**Cause.** A client that hears nothing asks more validators, and each packs the submission before the first lane's copy has reached it.

**What was tried.** Nothing yet.

**Test.** `when_every_link_is_slow_each_submission_is_still_sent_round_about_once`, in `crates/sim/tests/sim/intake.rs`.
