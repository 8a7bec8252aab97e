# A few submissions from each of many keys made honest votes late

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** A stranger with 2,000 submitters' keys sent five submissions from each to every validator, 900 ms before the cutoff.
114 honest votes that were sent in good time were listed late, and so were not counted. Liars with 400 keys made 9% of the last moment's votes late.

**Cause.** Every lane packed the whole flood at once. That filled its uplink, and gave it a longer tail than its peers accept near the cutoff.
Honest votes were packed behind it.

**Fix.** In an epoch's last sixth, a lane packs a limited number in each beat, so a flood waits at the desk. The submissions that arrived in
different beats take turns. Each lane begins at another part of the flood, and then borrows the other lanes' copies of the rest.
No vote that was sent in good time is now late in either attack, and about 99% of the last moment's are counted. The flood makes less than half as many copies.

Two other cures failed. Packing only up to the allowance, the newest first, made 2,195 votes of an honest wave late, and let a steady stream
overtake 44 that waited. Taking turns only in the last 1.2 s left 50 late when 4,000 keys struck at 1.3 s. And a limit that did not
grow for a smaller mesh left only 52 to 94% of an honest wave counted on seven real validators, against 99.8% or more with the one that we kept.

**Cost.** In those 2 s a quiet lane of 25 packs about 12,000 a second, however fast its link is. A smaller mesh packs more in each lane, and
is less well protected. In the simulator, an honest wave that a slow mesh could not quite carry had 96% counted, against 97% before.
What is left is packed at the cutoff.
An honest wave of 60,000 a second before the cutoff is still all counted. Under a steady flood from 4,000 keys, votes in good time are all counted as
before, but those of the last 500 ms fell from 96% to 95%. A flood of distinct submissions beyond what the mesh can carry is an overload like any other.

**Test.** `a_stranger_with_two_thousand_keys_makes_no_honest_vote_late` and `liars_with_four_hundred_keys_make_no_honest_vote_late`, in
`crates/sim/tests/sim/intake.rs`.
