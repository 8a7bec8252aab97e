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
- **clients** that resend, fan out, dissent, come late and forge, against limits as low as one
  submission a parcel.

Two things judge it. The lab's audit checks the five promises, including the return within two epochs.
The watch checks what they rest on: the `Rule`s in `crates/sim/src/log.rs`.

Work and bytes cost time, clocks are stepped and suspended, and the mesh is sometimes rescued: see
[simulated-costs.md](simulated-costs.md). The figures below are from before that was so.

Not simulated: the shell's own code, the bytes on disk, and the anchor log's own failures. Tests on real processes and the fuzz targets cover those.

## Choices

- **Real signatures.** They are over half of the time. Faking them would need a switch in the product,
  and half of the liars' attacks are on signatures. On a busy machine a seed took 45 ms at n = 4, 101 ms
  at 6, 137 ms at 7 and 3.6 s at 25.
- **Judge the slip, not only the broken promise.** A stripped batch taken from one peer needed 1,684
  seeds to end in a submission listed twice, and 20 once the watch looked at the archive itself.
  Likewise the watch counts every quorum that liars *could* complete from honest signatures.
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

The [latest run](#the-latest-million-31-seeds-fail) has failures that are still open. Before it, we ran seeds 0 to 999,999 five times:
500,000 at n = 4, 250,000 at 6, 249,000 at 7 and 1,000 at 25.

| commit | failed | why |
|---|---|---|
| `e04b5e1` | 190243, 556858 | the simulator's own clients asked for nothing while receipts were due to resume |
| `c70bd04`, with that mended | 721828 | a real stall: a digest's parcels were sought only from the liar that had relayed it |
| `8c7af8b` | none | |
| `c535e37` | none | though review then found two stalls under congestion, which the simulator's short lanes are unlikely to reach |
| `76b3c25`, with those mended | none | |

Both faults are in [bugs.md](bugs.md). The stall was there in the first million too, which missed it, so
a clean million is evidence and not proof. The last one made 33,892,967 receipts and 8,025,077 batches,
and this many of its runs reached each path:

| path | runs | path | runs |
|---|---|---|---|
| the real coin | 12,481 | both sides of a fork agreed | 49,472 |
| a bad coin share | 2,819 | a lane barred | 84,405 |
| a late BVAL relay | 7,643 | repacking | 123,286 |
| the favourite skipped | 416,391 | a gap | 107,675 |
| a digest sealed alone | 377,958 | forgetting | 162,765 |

## The latest million: 31 seeds fail

We ran seeds 0 to 999,999 again at `6079e41`. By then the simulator also had costs, rescues, amendments and operators who keep
few batches. **31 seeds failed, and none of these faults has been mended.** All concern progress, which is promise 5, or the audit
itself. No run had rival batches, a broken receipt or a wrong result. The million made 32,683,283 receipts and 8,214,921 batches.

With `--handovers`, 512,000 seeds ran and none failed: all from 0 to 423,999, and 88,000 of those up to 779,999. They made 859,581 handovers.

Seeds shift when the protocol changes, so replay them at that commit:

```
git checkout 6079e41
cargo run --release -p tidemark-sim -- --trace 86737 --validators 4
```

| what happens | seeds, with 4 validators unless a number follows in brackets |
|---|---|
| 1. after a long outage, the mesh stalls for good | 86737, 168748, 397205, 590082 (6), 614824, 988202 (6) |
| the same, but it resumes after 17 to 27 s, where 12 are allowed | 296212, 815788, 854829, 894677 |
| 2. after a rescue, one validator never catches up | 149945, 240013, 304492, 532584, 581825, 627103 (7), 741797, 908753, 940976 |
| 3. receipts resume up to 0.9 s too late | 62995 (7), 265239 (7), 337857, 538733, 611336, 738677, 862945, 944880, 966417 |
| 4. an amendment is never applied | 98392, 837089 |
| 5. the audit misjudges a receipt | 127570 (6) |

The causes below come from reading one or two traces of each kind. We grouped the other seeds by their scenarios and symptoms,
and no fix has confirmed any of it.

1. **A validator prunes a batch that its peers still need.** In seed 86737 the whole mesh is down for 11 epochs. When it returns,
   validator 0 and the liar finish all the missed batches at once. Validator 0 keeps only a few batches, so it at once drops
   batch 2, which the other two lack. They ask for it: validator 0 answers `NoBatches`, and the liar is no help. `CatchUp`
   skips a batch only if f + 1 peers say that they lack it, so they ask for ever, and no quorum is left. This needs an outage
   longer than an honest operator's `keep_epochs`, and a faulty validator. The simulator keeps 3 to 6 batches, and a real validator
   at least 20, or all by default. A likely cure is to prune a batch only once a quorum is past it.
2. **After a rescue, a batch can be neither taken nor skipped.** `CatchUp::drop_unconfirmed` takes such a batch only from f + 1
   peers. In seed 149945, validator 3 misses batch 0. One honest peer sends it, the other has pruned it, and the faulty one never
   answers. That is too few to take the batch, and too few to skip it. The rest of the mesh goes on. The cure for 1 would not be
   enough, since a quorum is past that batch.
3. **Not found.** All nine have a liar, and the same one of the simulator's sets of tiny limits (`limits: 13`). After the healing,
   requests wait through a cutoff or two before they get receipts. Perhaps the lanes were used up during the storm.
4. **Not found.** Seed 98392 has an outage of the whole mesh, and 837089 a rescue. Peers answer `NoBatches` in both, so they may
   be cases of 1 and 2.
5. **This one is the audit's fault.** A validator acks a submission and then loses power, in the same millisecond in which the
   submission was first sent. The audit counts that whole millisecond as one without a quorum.

## Planted bugs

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
- **The first-round 0** was a real deadlock ([bugs.md](bugs.md)), met once in 4,000 seeds, and not again in
  3,000 when planted. It needs a liar that helps two validators to different decisions and then falls
  silent. A scenario with just that liar finds it at its 56th seed.
