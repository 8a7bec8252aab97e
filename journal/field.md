# A tenfold wave in the field

## The questions

A wave at the brief's load already fills one 32-core machine, which then runs its load too late to trust. So these need more machines.

1. With bundles, merging and links on several threads, what stops a tenfold wave: the clients' machines, a validator's processor, its
   uplink, or our own rules? The answer decides which step matters most.
2. What share is counted once clients spread, tails are flat and requests wait, and what if the 8 busiest fail at a crest?
3. What steady rate holds, and what fills first above it?

## The set-up

It is that of [performance.md](../docs/performance.md#on-separate-machines), which has the latest runs. The clients had 11 eight-core machines
(`--per-region 3,2,1,1,1,1,1,1`). Each run had 5 epochs, seed 77 and `--fleets 0.75 --spread`. No run broke a promise. Times are in ms.

| | commit | counted | receipt p50, p99 | worst lag | asks | no receipt | cores | MB |
|---|---|---|---|---|---|---|---|---|
| `wave --scale 10` | `3a4b3a5` | 97.6% | 2,028, 6,966 | 797 | 3.66 | 0.9% | 26.8 | 684 |
| | `69184c0` | all | 1,126, 4,595 | 811 | 1.82 | none | 23.2 | 837 |
| the 8 busiest frozen at the second crest | `69184c0` | 95.1% | 2,661, 8,315 | 2,184 | 2.49 | 1.6% | 20.7 | 804 |
| `quarry --scale 25` | `3a4b3a5` | 72.5% | 693, 7,942 | 2,273 | 1.96 | 29% | 43.3 | 1,139 |
| | `69184c0` | 98.3% | 1,336, 5,284 | 5,807 | 1.84 | 4.9% | 48.6 | 1,871 |

`69184c0` adds spreading, the waiting room, tails in bytes and the cheaper beat, so these runs do not say what each gains by itself. It
also had a one-line fix for the panic below. The two commits ran on different machines. At `3a4b3a5` the load ran late in its first
epoch, by 1.6 s at the p99 in the wave and 0.4 s in `quarry`. At `69184c0` it was on time.

## What we learned

**The validators' processors are the limit, and not their uplinks.** *Wrong guess:* we expected a busy uplink. No validator of those that we
read sent over 450 Mbit/s in any second. At a crest every machine uses 3.3 to 3.9 of its 4 cores, but the validator gets only 2.3 to 2.5,
since the tunnels and the kernel take the rest. That share grows with the number of packets.

| of one machine at `quarry --scale 25` | workers | driver | API | links | tunnel | idle | listed a second |
|---|---|---|---|---|---|---|---|
| `3a4b3a5` | 18% | 10% | 10% | 6% | 15% | 28% | 177,000 |
| `69184c0` | 24% | 12% | 14% | 7% | 17% | 10% | 238,000 |

So a validator spends 8 µs for each submission in the mesh, where it spent 10. The computed roofline is 1.8. A crest of 720,000 then takes
over 2 s, and the million of each fifth epoch over 3 s, before any copies. **A p99 of 1.5 s needs about 4 µs.** The profile is flat: signatures
come first, then `Registry::signer` (3.6% of the machine, which we take to be cache misses), the driver's index of claims (3.3%) and page faults.

**The gate refused work while a quarter of each machine was idle.** The waiting room fills them. But at 250,000 a second the lag is then
worse, since an open window stays open in an epoch's last third, or so we guess.

**Copies still cost a fifth.** Each validator was sent 1.2 submissions for each one listed in the wave, where 0.96 is the least. The
p99 by epoch was 5,527, 1,799, 1,730, 1,529 and 4,137. In the first epoch no client has yet learned that the mesh is slow.

**With 8 frozen, the slowest machine sets the pace, and draws the most clients.** Every live validator is then needed. One machine was full
all epoch, while the other two that we traced used about 2 cores. It refused the least (14,000 submissions against 120,000 and 132,000) and gave twice
their receipts. We think that its own parcels do not wait behind its backlog of the others' parcels, so its window stays open while theirs close.

**The field found a panic that one machine had not.** The client read each validator's count of tries twice, and another thread changed it in
between. Six of the 11 loads ended, and that run gave no figures. `4b9e03c` fixes it.

## Counting our own backlog

`ec7a92a` takes a parcel's flight to be at least the time that the others' parcels queue for our workers, so that a slow validator narrows its
own window. These two runs, with 8 frozen, were on one set of machines. It had none as slow as the one above.

| | counted | receipt p50, p99 | worst lag | asks | no receipt |
|---|---|---|---|---|---|
| `be5d3e5` | 99.54% | 1,960, 6,560 | 1,686 | 2.42 | 4,027 |
| `ec7a92a` | 99.84% | 1,857, 6,703 | 1,997 | 2.21 | 829 |

One run of each shows little. A form of it was [adopted after simulated runs](waiting-room.md#one-goal-for-all-and-waits-that-hold).

## The same changes on one machine

`3a4b3a5` took turns with the runs of `wave` in [performance.md](../docs/performance.md#on-one-machine). Its receipt p99 was 1,199, 7,191 and 3,682, with
1.16, 3.77 and 2.06 asks. Only the first compares fairly: in the others the load ran late, and in the second the host was starved and 88.6% were counted.

## A second trial

Validators now do less for each submission, send fewer packets, and get fewer copies. One machine cannot run a tenfold wave, so:

1. How far do those changes bring the wave's p99 towards 1.5 s, with all validators and with 8 frozen, and what is then on top of the profile?
2. Do lone signatures, and 250,000 a second, now hold?
3. Does a wave at the brief's load hold on 200 Mbit/s with 0.5% loss and 1,500-byte packets? The links of the benchmark lose nothing.
4. With 8 frozen, a draft of the window's new goal did worse than we had done before. Is the goal to blame, or the cheaper checks?
