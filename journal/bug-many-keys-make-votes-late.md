# A few submissions from each of many keys make honest votes late

**Status:** open.  **Found by:** the simulator.

**How it showed.** A stranger with 2,000 submitters' keys sent five submissions from each to every validator, 900 ms before the cutoff.
114 honest votes that were sent in good time were listed late, and so were not counted.

**Cause.** The flood gives each lane a longer tail than its peers accept near the cutoff, and honest votes are packed behind it.

**What was tried.** Packing only up to the allowance in the last 2 s, the newest first, left none late here. But it made 2,195 votes of an
honest wave late, against 1, and let a steady stream overtake 44 votes that waited. It was taken out.

**Test.** `a_stranger_with_two_thousand_keys_makes_no_honest_vote_late` and `liars_with_four_hundred_keys_make_no_honest_vote_late`, in
`crates/sim/tests/sim/intake.rs`.
