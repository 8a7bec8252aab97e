# Soon after faults or a handover, an epoch that seems healthy withholds results

**Status:** fixed, in the checks.  **Found by:** the simulator.

**How it showed.** In 9 of 16,000 drawn runs, the audit found `withheld_without_cause` in one of the first epochs after the storm. No hash was wrong.
For a while, runs with faults or handovers only counted that violation.

**Cause.** We printed each validator's verdict on the epoch, and why it took no votes. In all nine, no quorum was fit to take votes in some slice, and the audit could not know that.

| seeds | what had happened |
|---|---|
| 2679, 5619, 5631, 14130 | A new era had yet to hear that its handover was anchored, so it rightly refused votes until the old era's last batch was final. That was in its own first slices, which takes a window of two open epochs. |
| 6902, 12469 | One of four was away, and another corrected its clock by about 2 s, which skipped some slices. |
| 2913, 8518, 11283 | The storm had ended less than two epochs before. The audit took one receipt as proof that the whole mesh had resumed. But others still blamed their peers for missing acks, or had given their verdict under a wrong clock. |

*Wrong guess:* that every handover's first epoch is strained. With the anchor log up, or the default of three open epochs, the new era serves before its first epoch begins.

**Fix.** The simulator fails on this violation in every run again. It tells the audit the moment at which a validator that a quorum needs begins to serve, or corrects its clock.
And the audit shortens a mesh's two epochs for resuming only once a quorum of validators have each given a receipt for a claim that was new. In seed 11283 the receipts were repeats, which take no quorum.

**What it still costs.** A validator that blamed its peers for missing acks does so until its next certificate, or for one epoch. With hardly any votes, that can strain the epoch after an outage.

**Test.** `thousands_of_seeds_break_no_rule_and_reach_every_rare_path`, in `crates/sim/tests/sim/seeds.rs`.
