# A disk that was replaced just before a handover sat out in both eras

**Status:** fixed, unless the handover is final already.  **Found by:** an independent test of the core.

**How it showed.** A disk was replaced as a change of committee was handed in. Its validator gave no receipt for 6.8 epochs, where 3.9 is usual. With `window` 8 it took 17 epochs, for 9.

**Cause.** If the old seat's sitting out would outlast its era, the new seat counted as forgotten too, and began to count again from the old era's last batch.

**Fix.** The new seat inherits what is left of the old one's sitting out. That is safe if the batch reported to the old seat was at least two before its era's last, since the next era can then have made none.

**Cost.** None.

**What remains.** A disk that is replaced once the handover's batch is final still counts from the era's end, which adds at most `window` − 1 epochs. Its new seat is made before the old one has been answered.
We weighed making it later, and dropped that: a new disk whose old committee has gone may need that seat's peers to learn that the era is over.

**Test.** `a_disk_that_is_replaced_just_before_a_handover_sits_out_no_longer_for_that`, in `crates/protocol/tests/eras/copies.rs`. `nor_does_one_that_is_replaced_during_it`, there, is expected to fail.
