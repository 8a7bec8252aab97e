# How long to fill, how long to wait, and how far to lead

Unless it says otherwise, each point is 4 epochs of `quarry` on 25 separate two-core machines with world round
trips, at commit `69d9aee`, run once.

## Fill: 40 ms, on a common beat

A parcel costs each of 24 peers a message, a signature, an ack and a share of a sync, whatever it holds.

| fill, ms | 10 | 20 | **40** | 80 |
|---|---|---|---|---|
| receipt p99, ms | 280 | 288 | **303** | 342 |
| cores, all validators | 9.2 | 7.6 | **6.2** | 5.5 |

Beyond 40 ms little is saved, and with no delays a receipt's p99 is the fill and about 20 ms. We wanted a rule that
adapts, but validators save most by packing at the *same* moments of the day, so that their parcels are checked in
one batch and synced in one write, and that needs one period for all. So the fill is fixed, and an idle validator
packs its first request at once. Two things around it do adapt to the measured round trip: how long a peer's parcel
waits for company (5 to 10 ms), and the patience with peers ([lanes.md](lanes.md)).

### Where the cores go

With no delays, on one 32-core virtual Xeon: workers 31–35% (signatures, hashing, the reduction), the voting thread
28%, the network's thread 27% and the API 10%. About 30% of it all is in the kernel, and no one function has more
than 6%. In a beat a validator takes about 14 steps and 2.5 syncs, and sends and receives about 80 messages.

The same build cost 5.8 cores in one quarter of an hour and 7.4 in the next, and on an eight-core machine it cost
3.9. So much of the figure is cold caches and waking idle virtual cores, 25 processes at a time.

Tried, with no gain that we could tell from that noise: a least time between steps (7.6 against 6.9 cores, but then
7.3 against 7.6), a nap for the network's thread before it sleeps, and `mimalloc`.

## Grace: 80 ms, only for lanes that were timely

A validator that seals without a lane's closing parcel cannot ack it, so its submissions risk being late.

| grace, ms | 0 | 50 | 100 |
|---|---|---|---|
| median lag, ms | 503 | 562 | 554 |

Those machines' clocks had drifted, so their last-moment shares say only that 0 is much worse (81% against 92%).
A fixed grace is paid in full in every epoch once anyone is down. So a validator waits only for lanes that it reaches
and that closed within the grace last time. With that, a longer grace is free when all are up, as the table shows,
and free when some have crashed. A liar who is always just in time costs at most 80 ms.

## Lead: a sixteenth of a lane, 12,500 submissions

The lead caps what a lane may have in flight, so it must be over the busiest lane's rate times the round trip. It is
also what each liar may spring on the mesh at the cutoff.

| lead | **12,500** | 50,000 |
|---|---|---|
| `burst`: receipt p99, worst lag, ms | **546, 545** | 797, 561 |

So 12,500 is enough, and we halved our first guess of 25,000. What liars can do with it:

- **Every epoch:** each shows most of its lead to one honest validator at the last moment, and everyone must fetch
  that. `--liar-plan Dump,Phantom` does so, and withholds their digests so that the victim's is needed.
  With 8 of them on one machine, three epochs took 1,392, 1,810 and 1,394 ms, against about 620 with no liar.
  Replays are not checked again; liars with 200 submitters' keys could also make everyone check 100,000 signatures.
- **Once in 7,200 epochs:** each forks, differently for each honest validator. By arithmetic that is 8 × 17 × 12,500 =
  1.7 million submissions, 190 MB and 6 s of checking for each validator, and up to eight times that if they also
  fork their digests. We have not run it at that size. Their lanes are then barred.

Liars that ack nothing also leave no slack: a receipt then needs all 17 honest validators, and if one of them has
sealed, the parcel is given up only after a patience. It was two at first. On separate machines, 8 epochs each, the
receipt p99 with 8 liars was 867 ms before (`dc7803e`) and 742 after (`ce3a641`, which also [pulls less](overload.md)).
It cannot reach 500 ms this way: over 1% of `quarry` is sent too late for the furthest honest validator's digest, and
that takes one round trip to learn and another to repair.

## A wrong guess about the reduction

At 1.2 million entries, listing them takes 230 ms, hashing 75 and tallying 23. We blamed the sort, and tried dealing
claims out by project (210 ms) and sorting packed integers (230 ms). Neither was worth its code: the time seems to go
to touching fresh memory. Starting the reduction when the favourite's pick is echoed would hide a step's worth of it.
