# Receipts can resume a little late after a rescue

**Status:** open.  **Found by:** the simulator.

**How it showed.** In one of 200,000 seeds, 3083741, receipts had not resumed within the time allowed after a rescue. That run has a
handover and a liar in each committee. It fails at `af774ce` too. Nothing was lost before the audit stopped the run.

**Cause.** Epochs last 6 s in that run, so 12 s are allowed. The times below count from the healing.

1. The first committee's liar reports parcels that it never sends. So the others wait a whole epoch for them, as they must for a slow disk,
   and the second committee serves at 8.7 s.
2. Its lanes take four parcels in an epoch, of one submission each, so the desk beats only every 3 s. The second liar poses as a client, with
   genuine submissions. They are packed at 8.7 s and at 9.7 s, and a quorum acks them. The audit does not see a liar's receipts.
3. The first honest client whose key is registered asks at 10.9 s, and waits for the next beat, at 12.7 s.

With the default limits a beat is 40 ms, so the third wait cannot happen. With those limits it needs no rescue and no liar:
`with_few_parcels_in_a_lane_a_second_client_waits_for_a_beat_even_on_a_sound_mesh`.

**What was tried.** We first took those two parcels for the validator's own orphans. [That can happen too](orphans-take-the-first-beat.md),
and is fixed, but this run did not change. We did not try quicker beats, since they could help only by luck: the desk cannot tell a liar's
genuine submissions from anyone else's, and four of them fill such a lane until the cutoff. A shorter wait for parcels would risk receipts
that a slow disk has kept. The audit could count the receipts that honest validators give to a liar, since those came in time. But that would
only hide the honest client's wait, so it does not.

**Until then,** keep `lane_parcels` at its default.

**Test.** `receipts_resume_in_time_for_a_client_that_asks_just_after_a_liar`, in `crates/protocol/tests/eras/aftermath.rs`, is expected to fail.
It scripts the same waits. The seed fails at `80d6a43`, but later changes have shifted its run, which now passes by luck.
