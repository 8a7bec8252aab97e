# A liar's fork broke a receipt after a rescue

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** A liar gave a receipt, and one honest disk kept the parcel. After the rescue the liar showed the
others a rival for the same place, and the batch left the submission out.

**Cause.** A digest named one branch of each lane. Only the survivor's named the right one, and the common subset did
without it.

**Fix.** Each validator reports the tips that its disk kept. The others fetch every branch that is reported, and a
reopened epoch's digest lists the other branches too.

**Cost.** The rivals that only liars report [must be limited](forks-crowd-out-a-receipt.md), or they could make everyone fetch gigabytes.

**Test.** `and_although_that_liar_forks_its_lane_after_the_rescue`, in `crates/protocol/tests/eras/aftermath.rs`.
