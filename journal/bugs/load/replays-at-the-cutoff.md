# One liar slows every batch by replaying submissions at the cutoff

**Status:** the lag is fixed, and the copies are only bounded.  **Found by:** the simulator.

**How it showed.** One liar gave every validator the last 400 ms of the other lanes, just before the cutoff. Lags were 810 to 850 ms, where the target with eight crashed is 800.

**Cause.** A closing lane packs each `sole` submission whose copy in another lane is not known to have a certificate.

**What was tried.** The replays now go behind the other submissions, so they make no vote late, but lags are still 780 to 870 ms. Leaving them out would cure it.
But a validator cannot tell them from the votes of clients that have just given up on a slow or lying lane, and those would then be late.
We would rather have a slower batch than a vote that is not counted.

**Fix.** A closing lane now packs only as many such copies as peers accept of any lane: 694 lone submissions at the rated load. The lanes that hold
the first copies take turns at that, so replays of honest lanes cannot hide the votes that a liar holds. Lags are about 600 ms.

*Wrong guess:* that the lane's own allowance would do as the bound. A busy lane's is several times larger, and one epoch still took 816 ms.

**Cost.** A liar that hides votes, fills its lane with its own, and replays those to the same validator, can crowd the hidden votes out. They are then late.
Liars could do that before, by denying that they had stored our closing parcels.

**Tests.** `one_liar_that_replays_to_every_desk_at_the_cutoff_does_not_set_the_pace`, in `crates/sim/tests/sim/intake.rs`, on four seeds.
`that_liar_cannot_have_every_lane_pack_its_replays`, in the same file, is still an expected failure. At a tenth of the load all the replays fit in the bound, which makes
about 42 deliveries a submission, where the target is 30.
