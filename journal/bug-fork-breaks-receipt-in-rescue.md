# A liar's fork broke a receipt after a rescue

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** A liar gave a receipt, and one honest disk kept the parcel. After the rescue the liar showed the
others a rival for the same place, and the batch left the submission out.

**Cause.** A digest named one branch of each lane. Only the survivor's named the right one, and the common subset did
without it.

**Fix.** Each validator reports the tips that its disk kept. The others fetch every branch that is reported, and a
reopened epoch's digest lists the other branches too.

**Cost.** A digest lists at most 3f rivals, or liars could make everyone fetch gigabytes. Those that only forkers report
come last. With 25 validators, that leaves room for all that 8 liars can show after the rescue.

**Test.** `and_although_that_liar_forks_its_lane_after_the_rescue`, in `crates/protocol/tests/eras/aftermath.rs`.
