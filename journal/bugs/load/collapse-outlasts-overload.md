# After one overloaded epoch the mesh stayed collapsed

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** A mesh that counted all of a load was sent two and a half times as much for one epoch. When the load fell back, it went on
refusing and missing votes.

**Cause.** When a lane's checkers were slow, its owner asked every peer to check for the rest of the epoch. That more than doubles the work.
In an overload all checkers are slow, so the extra work kept them so.

**Fix.** New checkers are chosen at the next heartbeat. And once more than f have been slow in an epoch, the owner stops asking everyone, for as
long as parcels queue for its own workers too. The second epoch after the overload is then all on time, and the first 90%.

A first version did not look at the owner's own queue. Liars that seemed near and seldom checked could then make honest checkers look slow,
and raise the receipt p99 from 401 to 1,645 ms.

**Cost.** While a validator's own workers are behind, a parcel whose checkers are liars waits for its peers' audits, which takes about 2 s.
The threshold for "behind" is half a beat, or 20 ms. The test passes with 30 ms too, but not with 100.

**Test.** `a_load_that_was_all_counted_is_all_counted_again_after_one_epoch_of_overload` and
`liars_that_seldom_check_neither_hold_up_receipts_nor_make_votes_late`, in `crates/sim/tests/sim/intake.rs`. It has been shown only in the simulator.
