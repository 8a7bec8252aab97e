# How an amendment reaches a batch, and how the registry is kept

**The problem.** A new snapshotter, a new project or a leaked key each needed a new genesis. And any key could vote on any
project: 100 keys of 40,000 decided 1,811 of 2,000 projects. We wanted changes of thousands of records at a time, in force within
five epochs, with no cost to the lag, and a registry that a validator can get without reading old batches.

## How it travels

Only the last of these was built. The others were rejected on paper, for the reasons given.

| option | why not |
|---|---|
| In a lane, like a submission | Parcels, their limits, their packing on the wire and the sorting of claims all assume submissions of 112 bytes. A megabyte would sit in front of that lane's receipts, and 25 validators handed the same amendment would each send it to all the others. |
| A digest lists its hash, and is offered only once the amendment is held | This was the first design. A liar that alone holds a real amendment could then make everyone fetch a megabyte while the agreement waits. The reduction would also have to judge it, which means decompressing 20,000 keys on the lag's path. |
| **Digests vote for it** | Chosen. |

In the chosen design validators spread an amendment among themselves, and judge it on a worker, while the epoch runs. A digest says
only "I hold a valid amendment from these editions to those". The reduction counts, and f+1 is enough. That part is ten lines, and
reads no amendment. Neither the common subset nor the offering of digests changed.

The price is that a batch applies one amendment at most, and that two rivals which each reach part of the mesh block each other
until they expire. Only whoever may sign can make rivals, so we left that as it is, and made the command's default lifetime five minutes.

## Where it is kept

Batches could have carried their amendments, which would have needed no new store. But a validator that skips old history, or keeps
only some, would then need exactly the old batches that happened to hold one. So amendments have a small archive of their own. A
header names the last one and each names the one before, so the same question, "give me the amendment with this hash", serves for
spreading a new one and for refilling an empty disk.

We meant to judge a late submission by the key of the epoch that it names. The registry would then have depended on the epoch in which each
amendment was applied, which the chain of amendments does not say. Judging everything by the parcel's epoch needs only the chain. All that is
lost is that a late submission must be signed with the new key.

The registry is made of persistent collections (`imbl`), so that each open epoch has its own without a copy.

A name's number could have had a Merkle proof, under a root in each header. We have the clients believe f+1 validators instead, which
is sound because a name never changes its number. Whoever wants a proof can fetch the amendments.

## Measured

Seven validators with world round trips, 10,000 submissions a second, and epochs of 6 s, on a machine that was busy with other work.
The registry grew from 40,032 submitters to 400,032 by one command.

| amendments | epochs | lag, median | lag, worst | receipted | receipt p99 | largest process |
|--:|--:|--:|--:|--:|--:|--:|
| 19 | 19 | 497 ms | 732 ms | all 1,331,214 | 400 ms | 257 MB |

The lag was 489 and 513 ms in the two epochs before the first amendment. The new submitters sent nothing in this run. It has not been
measured on thin links, where a megabyte that a peer fetches shares a stream with parcels.

One run with 25 validators on the same machine says nothing about growth. Other work left them 3.9 cores in all, and the lag was 12 s before
any amendment was sent. No promise was broken. In that collapse 29 of 667,474 honest submissions ended as `over_quota`, probably because several
epochs' late submissions met one lane's allowance.

Later, on a quiet machine with AVX-512, all 25 validators grew the same way under `quarry` with world round trips (`01d4994`, one run). The worst lag
in 23 epochs was 627 ms, everything was receipted with a p99 of 323 ms, and the largest process took 311 MB.

## What one key can add

A key could add 64 entries through each of 25 lanes. Three cures were considered.

- **Drop the surplus in the reduction.** That breaks receipts.
- **Count a key across all lanes as parcels arrive.** A key that sends to everyone at the same moment is not slowed at all, and a forged
  submission in a liar's unchecked parcel would count against an honest key.
- **A small allowance in each lane, and a debt for overspending that a batch shows.** Chosen. It costs one pass over each batch on a worker.

So the bound is on the average, and not on each epoch. A key with three projects can still add 200 entries in one epoch, and as many
in the next if it is quicker than the batch. It is then refused for about as many epochs as it took allowances.

We replayed `quarry` with open projects and no delays, while 300 of its keys each sent 64 submissions to every validator in every epoch (`b46cdc1`, one run of
6 epochs). They got 480,000 entries into the first batch, 6,000 into the second, and none after that. The other submitters' receipt p99 was 65 ms, where it had been 1.5 s.

## How it is tested

A third of the simulator's seeds have a registrar, which hands out rivals, replays and forgeries among all the other faults. Liars pack votes that
the registry forbids, and propose amendments that nobody signed. The judge keeps its own model of who may vote. Four planted bugs were each caught
within the first 120 seeds. A fifth, which dropped the check of the registry when a parcel arrives, was not caught in 4,000: the
check of the signatures asks the registry again, so the parcel still never counted.

`crates/tidemark/tests/scenarios/registry.rs` runs the registrar's command against real processes: under load, with a lost disk, through a rescue, and across a
handover of every seat.

## Why an unsigned amendment is still taken as a last resort

`18834b5` deletes that, and the defaults for a status's missing fields. We did not adopt it. `81a23fb` can store an unsigned copy, and a rescued mesh whose only disk
has one would then stall for ever. Its status also lacks two fields, so `tidemark status` would call every validator broken until it was upgraded.
