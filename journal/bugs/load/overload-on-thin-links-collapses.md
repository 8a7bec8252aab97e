# On very thin links, an overload outlasts itself

**Status:** open.  **Found by:** the simulator.

**How it showed.** Seven validators with uplinks of 1 Mbit/s can count about 10,000 votes in an epoch. Sent 33,000, they counted 10,500. But the next two epochs, of 4,400 votes, had only 91 and 62% counted, with
125 and 265 deliveries a submission where 6 are needed. The lag grew to 85 s, and the mesh had not recovered when the run ended. Even an overload of a third spoilt the two epochs after it.

**Cause.** Not found. Clients asked under three validators each, so the copies are the validators' own. We suspect votes that are packed again because their parcel seems to have missed its epoch, which the window does not limit,
or pulls of overdue parcels. We have not run the code from before [the one queue](../../one-queue.md) on this case.

**Test.** `an_overload_is_counted_to_capacity_and_ends_when_it_ends`, in `crates/sim/tests/sim/intake.rs`, is an expected failure.
