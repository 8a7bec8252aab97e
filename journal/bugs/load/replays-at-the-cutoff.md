# One liar slows every batch by replaying submissions at the cutoff

**Status:** open.  **Found by:** the simulator.

**How it showed.** One liar gave every validator the last 400 ms of the other lanes, just before the cutoff. Lags were 810 to 850 ms, where the target with eight crashed is 800.

**Cause.** A closing lane packs each `sole` submission whose copy in another lane is not known to have a certificate.

**What was tried.** The replays now go behind the other submissions, so they make no vote late, but lags are still 780 to 870 ms. Leaving them out would cure it.
But a validator cannot tell them from the votes of clients that have just given up on a slow or lying lane, and those would then be late.
We would rather have a slower batch than a vote that is not counted.

**Test.** `one_liar_that_replays_to_every_desk_at_the_cutoff_does_not_set_the_pace`, in `crates/sim/tests/sim/intake.rs`. It is an expected failure. For a while it passed on its one seed, at 783 ms,
while the next three gave 828, 864 and 803 ms. It now asks for all four.
`that_liar_cannot_have_every_lane_pack_its_replays`, in the same file, shows the cause itself, and is an expected failure: 41.8 deliveries a submission, where the target is 30.
