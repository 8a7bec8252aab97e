# On very thin links, an overload outlasted itself

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** Seven validators with uplinks of 1 Mbit/s can count about 11,000 votes in an epoch. An overload of a fifth spoilt the two epochs after it. After one of three times the capacity, the lag grew to 96 s,
with 350 deliveries a submission where 6 are needed, and the mesh never recovered.

**Cause.** The window keeps room for 500 submissions a second over a delay that narrowing would not cure, such as liars cause. It took any parcel with at most 128 in flight for a measure of that delay.
But this mesh carries only 150 a second in each lane, so 126 in flight were already a queue of 1.6 s. That made room for 815, whose flights took 6 s, and no parcel was ever quick enough to undo it.
The rule is the same in `20459948`, so [the one queue](../../one-queue.md) did not bring this.

Such flights do the rest. Clients send copies, and parcels miss their cutoff and are packed again. Then pulls of the missing parcels time out and are answered again: at the end they were 97% of all bytes.

**Fix.** A parcel measures that delay only if little more was in flight with it than with the last prompt one. And if flights then grow, the room shrinks by the square of that growth.

| change | seeds that recover | counted in the first overload | lag in it |
|---|---|---|---|
| before | 0 of 1 | 73% | 5.8 s |
| a pull is answered only once in half an epoch | 0 of 1 | 73% | 5.8 s |
| only a lane's best tip is pulled | 0 of 1 | 73% | 5.8 s |
| the room shrinks in proportion to the growth, and late votes leave a full window | 0 of 1 | 81% | 6.2 s |
| the room shrinks by the square of the growth | 6 of 8 | 72 to 76% | 3.4 to 4.8 s |
| that, and at most 16 + 1.5 times the prompt parcel's number | 8 of 8 | 77 to 84% | 2.3 to 3.9 s |
| that, and at most 16 + 1 times | 8 of 8 | 85 to 87% | 2.3 to 2.6 s |
| no such room at all | 8 of 8 | 86 to 88% | 2.2 to 2.5 s |

The last four rows include the two rules of [another bug](thin-links-delay-receipts.md), which by themselves changed nothing here. We chose 1.25 times, which leaves a validator's share of the rated load nearly the 128 that it had. The room cannot go, since it is what liars' hidden delays would otherwise take from honest clients.
Slow disks do not need it, because heartbeats show their delay: with syncs of 100 to 1,000 ms every figure was the same without it.

**Wrong guesses.** That votes were packed again without limit, or that the pulls were the cause. Both only follow once flights take seconds. And that one seed was enough: the square alone passed the test.

**Since then.** A holder still assumed 50 Mbit/s when it decided whether to answer a pull again, so anything that made flights last many seconds could start the same storm. Now [no holder is asked again while its answer is on its way](../../debts.md), which `a_holder_is_not_asked_again_while_its_answer_is_on_its_way_however_long_that_takes` tests. We did not find a run of these seven validators that starts the storm.

**Tests.** `an_overload_is_counted_to_capacity_and_ends_when_it_ends`, in `crates/sim/tests/sim/intake.rs`, and `a_mesh_that_cannot_carry_that_share_keeps_no_room_for_it`.
