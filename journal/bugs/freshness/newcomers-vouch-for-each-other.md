# Before their era began, newcomers that were cut off denied anchored batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Just after a handover, two newcomers, an observer and one old validator were cut off from the rest, which went on. Until the new era
began by the clock, the newcomers and the observer said `not_final` of anchored batches. Nobody was faulty, and nothing was lost.

**Cause.** A process with no seat took itself to be up to date if it had just heard f + 1 of the newest committee. But the old committee makes the
batches until the new era begins, so the newcomers only repeated each other's ignorance. [An earlier fix](newcomers-deny-old-batches.md) covered
only the time after that.

**Fix.** If its next batch is overdue, it must also have just heard f + 1 of the committee that makes that batch.

**Cost.** None on a sound network.

**Test.** `newcomers_do_not_vouch_for_each_other_about_the_batches_before_their_era`, in `crates/protocol/tests/eras/histories.rs`.
