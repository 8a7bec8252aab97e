# Simulation

## The problem

The promises must hold under every ordering of messages, crashes and lies. A run of real processes
tries one ordering in minutes, and cannot try it again. So the protocol is a pure state machine, and
`crates/sim` runs it in one thread and in simulated time, with real signatures and the real coin.

```
cargo run -p tidemark-sim -- --seeds 0..10000     # any range, so machines can share the work
cargo run -p tidemark-sim -- --trace 1234         # one seed's scenario, and all that happens in it
crates/sim/planted/run.py                         # every planted bug, one at a time
```

## What a run is

A storm of a few 6 s epochs, and then a calm in which only the liars go on. Each seed draws its own
mix, leaving most kinds of trouble out so that the rest go deep:

- **network**: delay, loss, repeats, overtaking, partitions, and cuts of one direction or one channel;
- **machines**: pauses, slow syncs and jobs, power lost in mid-sync or just after a send, outages of
  hundreds of epochs, and disks that are wiped, rolled back or damaged;
- **the f**: liars, twins, and clocks that are out by years. The honest are up to 2 s apart;
- **eras**: up to three handovers, validators that sleep through one, backups restored after one, and removed liars that go back to their era;
- **history**: observers, operators who keep little, old batches that rot, an anchor log that is down, servers that lie, and one or two rescues.
  A rescue may replace final batches, even a handover, and liars keep those and replay them with old positions;
- **clients** that resend, fan out, name true and false crowds, dissent, come late and forge, against limits as low as one
  submission a parcel.

Two things judge it. The lab's audit checks the five promises, including the return within two epochs.
The watch checks what they rest on: the `Rule`s in `crates/sim/src/log.rs`.

Every host runs `Seats`, as a real process does, so one seed may draw all of these together. Work and bytes cost time, and clocks are stepped
and suspended ([simulated-costs.md](simulated-costs.md)). At most f of each committee are faulty. That bound ends once the era is over, and so
many members have noted that beside their keys that the rest are no quorum.

Not simulated: the shell's own code, the bytes on disk, and an anchor log that lies or loses its disk. Tests on real processes and the fuzz targets cover those.

## Choices

- **Real signatures.** They are over half of the time. Faking them would need a switch in the product,
  and half of the liars' attacks are on signatures. On a busy machine a seed took 45 ms at n = 4, 101 ms
  at 6, 137 ms at 7 and 3.6 s at 25.
- **One world.** Handovers once had a world of their own, with no costs, twins, pruning or rescues, and a stand-in for fetching over HTTP. Its
  512,000 seeds all passed, while four faults lay where those things meet. A seed now costs about twice as much as one without handovers did.
- **Rare combinations are dealt on purpose.** Left to chance, 4,000 seeds found neither a revived era nor a skip past the floor. Each takes four or five
  things at once, so a few seeds in a hundred are given all of them, at random times.
- **Judge the slip, not only the broken promise.** A stripped batch taken from one peer needed 1,684
  seeds to end in a submission listed twice, and 20 once the watch looked at the archive itself.
  Likewise the watch counts every quorum that liars *could* complete from honest signatures.
- **Excuse no more than the docs do.** Once a validator stopped fetching batches older than it keeps until the anchor log answers, 384 of 812,500 seeds said that it
  lacked a batch, since their log never came back. The rule now excuses just that. Once the log has answered, whatever the log lacks is owed again.
- **Liars are honest validators whose mail is tampered with.** They stay plausible with no protocol of
  their own to keep up, and the same code runs as `tidemark-liar`.

## Rare paths

Of seeds 0 to 2,999, which every test run includes, this many reached each. The test fails if any has none.

| path | runs | path | runs |
|---|---|---|---|
| the real coin | 43 | both sides of a fork agreed | 155 |
| a bad coin share | 10 | a lane barred | 258 |
| a late BVAL relay | 29 | repacking | 324 |
| the favourite skipped | 1,259 | a gap | 316 |
| a digest sealed alone | 1,138 | forgetting | 506 |

## A million seeds

Before there were eras, we ran seeds 0 to 999,999 five times:
500,000 at n = 4, 250,000 at 6, 249,000 at 7 and 1,000 at 25.

| commit | failed | why |
|---|---|---|
| `e04b5e1` | 190243, 556858 | the simulator's own clients asked for nothing while receipts were due to resume |
| `c70bd04`, with that mended | 721828 | a real stall: a digest's parcels were sought only from the liar that had relayed it |
| `8c7af8b` | none | |
| `c535e37` | none | though review then found two stalls under congestion, which the simulator's short lanes are unlikely to reach |
| `76b3c25`, with those mended | none | |

Both faults are in [early.md](bugs/early.md). The stall was there in the first million too, which missed it, so
a clean million is evidence and not proof. The last one made 33,892,967 receipts and 8,025,077 batches,
and this many of its runs reached each path:

| path | runs | path | runs |
|---|---|---|---|
| the real coin | 12,481 | both sides of a fork agreed | 49,472 |
| a bad coin share | 2,819 | a lane barred | 84,405 |
| a late BVAL relay | 7,643 | repacking | 123,286 |
| the favourite skipped | 416,391 | a gap | 107,675 |
| a digest sealed alone | 377,958 | forgetting | 162,765 |

## The 31 seeds that failed

At `6079e41`, 31 of a million seeds failed. All concerned progress, which is promise 5, or the audit itself.

| what happened | seeds | cause | cure |
|---|---|---|---|
| after a long outage, the mesh stalled | 10 | a validator pruned a batch that its peers still needed | [one floor](eras.md) for pruning and skipping |
| after a rescue, one validator never caught up | 9 | too few peers had a batch to take it, and too few lacked it to skip it | a rescue begins a new era |
| an amendment was never applied | 2 | not found, but peers answered `NoBatches`, as in the rows above | |
| receipts resumed up to 0.9 s late | 9 | one liar's key filled a lane's four beats an epoch, and the desk packed in order of arrival | it packs first for those with least in the lane |
| the audit misjudged a receipt | 1 | a quorum was lost in the millisecond of the ack | the audit allows for that millisecond |

We had guessed that the late receipts came from lanes that the storm had used up, and then that the beat had grown too long. It was neither. Seven of those nine
seeds, and the audit's, still failed just before their cures, and passed with them. The first three rows cannot be replayed, since that code is gone.

Four of 812,500 later seeds (64577, 144565 and 281476 at n = 4, and 450443 at 7) stalled for good after a rescue, and had left the fault model. A founder lost its disk
once its era had ended, which is allowed. The rescue then brought that committee back, with f silent liars, and the founder did not sign: f + 1 faults. Such an operator now
signs after all, but only if its committee cannot spare it. All four passed with that change alone. The validator could not safely vote unsigned, since an empty disk may
have voted in the rescue's era already, and its key folder may be from a backup. `a_lost_disk_that_did_not_sign_gives_no_quorum_until_it_signs_a_second_rescue` shows the stall and the way out.

## A million seeds with every fault together

| commit | failed | why |
|---|---|---|
| `ab497e0` | 422 of 812,500 | one real fault, which was a wave of requests that went only to a liar. Five left the fault model, as above. The rest were false alarms |
| `9a39cd6` | 4 | one real halt, one receipt that a liar broke after a rescue, and two false alarms |
| `f3ec739`, with a stricter rule | **14** | after a rescue, the first receipt came up to 1.4 s too late |

The last made 42,656,444 receipts, 9,878,760 batches, 432,786 handovers and 135,428 rescues. Of those, 24,989 replaced a final batch and 9,484 a handover.
It took about 35 core-hours. No run gave a wrong answer or halted.

**The halt** (123611 at n = 7) is in [early.md](bugs/early.md). The first 812,500 seeds had missed it.

**The broken receipt** (120069 at n = 4). A twin forked its lane, and one honest disk kept the side that had a receipt. After the rescue the others pulled the
rival, and their digests were agreed. A digest names one tip for each lane, so we found no small cure, and refusing to pull from a lane's owner fails against its accomplice.
The docs now name this exception, and the simulator no longer demands that a liar's or a twin's parcels survive a rescue. That is wider than it need be, since it also
excuses liars that did not fork. Before rescues began eras, it demanded this of no parcel.

**The false alarms** took three forms, besides those told above. A signature made just after a rescue was put down to an old epoch, because its signer had yet to fetch the
old batches. A validator that a late witness sent to sit out was thought to have lost nothing. And one that had sat out only in batches that a rescue replaced was
thought whole (817027 at n = 7, 717405 at 4). It must sit out again, since it may have acted in the rescue's era before it lost its disk.

**The 14 that still fail** are 224776, 408524, 577332, 719341, 794733 and 999857 at n = 4; 127734, 540434 and 555186 at 6; and 19383, 665363, 755699, 858875 and 949683 at 7.
In each, a rescue ends within 3 s of the storm. The mesh then waits one epoch for the parcels that survived, and makes its first batch after 6.6 to 9.7 s, of 12 s allowed.
These seeds also have tight limits, under which a receipt takes 1.4 to 6 s, and the first comes after 12.0 to 13.4 s.

| option | the 14 | cost |
|---|---|---|
| Start the two epochs one epoch after a rescue | pass | The rule is looser than it was. We had done this, and took it back |
| Wait half an epoch for parcels: one line in `has_gathered` | pass | 6 s is too little if one disk alone kept a full epoch. Eight peers would pull 13 MB each from it, which by our sums takes 4 s for each such epoch at 200 Mbit/s |
| **Leave the rule and the wait** | fail | `docs/faults.md` does not promise receipts within two epochs of a rescue |

A receipt that is kept matters more than a second after a disaster. A desk that packed its first parcel without waiting for a beat might cure them at no such cost.

## Checks that had stopped looking

Reading the tests at `81a23fb` showed that several no longer tested anything, and passed for that reason.

| what was wrong | now |
|---|---|
| Five attacks were left out of `Attack::ALL`, so that seeds would not shift | The list is derived from the `enum` |
| Hosts kept none of the 16 batches that the anchor log may cut off | They keep them, except in the quarter of the runs that is there to delete early |
| No client named a crowd | A third of the runs have false crowds, and a sixth true ones |
| The number of seeds depended on the machine's cores | Always 16,000 |
| Regressions were pinned to 22 seeds, and asserted only success | Scripted tests, as below |
| Nothing noticed if a planted bug no longer matched the code | `tests/lint` does |

We first meant to keep the 16 batches in every run. But a run makes 10 on average: of the 4,000 runs that keep them and have thrifty operators, 199 deleted
anything, against 3,426 of the 4,000 that do not. So that alone would have ended the testing of deletion. Both kinds are now counted, as `Situation`s, and the sweep fails if either is rare.

Any change to a timer or a draw gives a seed another run, so a pinned seed soon tests nothing. Each of these failed with its bug put back, and each bug is now a planted one.

| seeds | bug | the test that fails |
|---|---|---|
| 120069 | a digest lists one branch of a fork | `and_although_that_liar_forks_its_lane_after_the_rescue` |
| the 14 above | the first client waits for a beat | `the_first_submission_after_a_rescue_does_not_wait_for_the_next_beat` |
| | the wait for parcels begins late | `receipts_flow_within_two_epochs_of_a_quick_rescue` |
| | the desk packs only up to the next epoch | `receipts_flow_as_soon_as_the_first_reopened_epoch_is_final` |
| 5138522, 5160119 | a batch that was read at the start is doubted | `validators_that_were_one_batch_behind_at_a_rescue_list_nothing_again` |
| 6066384 | a batch that is fetched twice is doubted | `a_second_copy_of_a_batch_that_it_has_just_fetched_does_not_make_it_doubt_the_first` |
| 18, 336, 369, 622 | one submitter takes a whole lane | `one_submitter_cannot_fill_the_lanes_under_any_limits` |

For the 14 we also wrote a sweep of 192 rescues, with every set of limits and a silent validator. It passed with all three bugs put back, so we dropped it.

We expected the five attacks to find something. With them, seeds 0 to 15,999 all passed at once, and so did the 10,600 from 7,100,000 on, at `bae1f16`.

Every run now also checks that no honest process would deny a batch that has been final for 3 s, plus the error of its clock. An observer has 6 s. About three runs
in ten have a process that is that far behind. With f + 1 answers taken for a confirmation, in place of a quorum's, seed 936 failed.

## Planted bugs

These take out the cures of the faults around eras. Each was caught both by a scripted test in `crates/sim/tests/sim/eras.rs` and by the random seeds.

| planted bug | first seed | what was seen |
|---|---|---|
| only the data folder remembers that an era is over | 596 | a validator with a lost disk seals a second digest in the finished era |
| a validator skips past the floor | 1016 | the mesh stays stopped |
| a position from an earlier era still verifies | 0 | a validator that has lost nothing sits out |
| a validator says that it has recovered, and sits out in the next era | 2043 | the same |

`crates/sim/planted/bugs.toml` had 40 at `173b7fe`. We ran 38 of them there or just before, and each was caught. Time ran out for
"a first-round 0 counts only for those who may cast one" and "the favourite's batch is signed on a guess". The unrelayed BVALs were noticed only
because no run reached that rare path.

The first 28 were caught in one pass at `1bac269`. The table gives the first seed that failed and the
rule that it broke or, where the seeds of a test run did not, the scenario that failed. Seeds shift
whenever the protocol or the simulator changes.

| planted bug | caught by |
|---|---|
| a quorum is one short | seed 0 (n = 4): `NoPanic` |
| a vote is sent before its sync | seed 0 (n = 4): `SyncFirst` |
| votes are not read back after a restart | seed 14 (n = 6): `OneVoice` |
| a digest is sealed afresh after a restart | seed 2 (n = 6): `OneVoice` |
| the reduction needs f+1 listings | seed 3 (n = 7): `AnyQuorum` |
| an ack follows sealing | seed 1 (n = 4): `AcksListed` |
| one who forgot does not sit out | seed 7 (n = 7): `Recovery` |
| one who forgot sits out one epoch too few | seed 1248 (n = 4): `Recovery` |
| a position past the disk goes unnoticed | seed 7 (n = 7): `Recovery` |
| peers' positions are not read back after a restart | seed 75 (n = 7): `Recovery` |
| the journal is pruned one epoch too far | seed 1 (n = 4): `OneVoice` |
| a digest counts without its parcels | seed 0 (n = 4): `SyncFirst` |
| a pushed submission's signature is not checked | seed 10 (n = 6): `Audit(NeverSent)` |
| a lane may run past its lead | seed 3 (n = 7): `ValidParcels` |
| half is a majority | seed 0 (n = 4): `Audit(WrongResult)` |
| a late submission is listed again | seed 1 (n = 4): `Audit(ListedTwice)` |
| the highest clock opens the next epoch | seed 10 (n = 6): `Audit(SlowResume)` |
| evidence is taken on trust | seed 5 (n = 4): `NoSlander` |
| a stripped batch is taken from one peer | seed 4 (n = 4): `Recovery` |
| a pick may have only f+1 digests | seed 149 (n = 4): `AnyQuorum` |
| f+1 echoes make a READY | seed 28 (n = 4): `Agreement` |
| f+1 NEVERs decide against a pick | seed 225 (n = 4): `Agreement` |
| f DONEs decide | seed 58 (n = 6): `Agreement` |
| an agreement stops on its own decision | seed 149 (n = 4): `Recovery` |
| BVALs are not relayed in rounds already left | seed 1381 (n = 4): `Recovery` |
| a first-round 0 counts only for those who may cast one | `a_liar_that_flatters_and_then_deserts_cannot_strand_an_agreement` |
| a value stays accepted whatever the coin | seed 71 (n = 7): `Agreement` |
| a stuck epoch's votes are not repeated | seed 17 (n = 4): `Recovery` |

† Missed at first by the simulator, or found only after 1,600 seeds. The row is from after this was mended:

- **The liars' second pick was usually the same as their first**, because they had heard only one
  quorum of digests to choose from. The attack ran, and did nothing. They now make a digest for it.
- **Nothing compared honest validators' READYs and decisions**, so a split showed only if it spread to
  the batches.
- **Sitting out one epoch too few** was caught by no test at all. It matters only to a validator that
  loses a batch that nobody else has yet. There is now a scenario for that, and a rule that a validator
  sits out every epoch that was open on the disk it lost.
- **The first-round 0** was a real deadlock ([early.md](bugs/early.md)), met once in 4,000 seeds, and not again in
  3,000 when planted. It needs a liar that helps two validators to different decisions and then falls
  silent. A scenario with just that liar finds it at its 56th seed.
