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

The set-up was the same, but that the lossy run had eight smaller machines for clients. Each letter is one set of machines, and its runs are in order.
`b68f8cc` has the cheaper checks and requests, and a draft of the window. `0c5ec1b` has them with the old window and client. `9322e9a` adds the
[adopted window](waiting-room.md#one-goal-for-all-and-waits-that-hold), fewer copies, and retries in rounds. No run broke a promise.

| | `wave --scale 10`, unless it says otherwise | commit | counted | receipt p99, and by epoch | worst lag | asks | no receipt | cores |
|---|---|---|---|---|---|---|---|---|
| A | | `b68f8cc` | all | 2,849: 3,722, 734, 652, 721, 1,023 | 793 | 1.33 | none | 16.2 |
| A | 8 frozen | `b68f8cc` | 98.32% | 6,728: 2,222, 5,038, 5,134, 5,252, 8,352 | 1,410 | 2.46 | 19,491 | 17.0 |
| A | `quarry --scale 25` | `b68f8cc` | 99.86% | 3,349: 933, 3,386, 4,542, 1,970, 829 | 5,145 | 1.74 | 4.8% | 45.7 |
| B | 8 frozen | `9322e9a` | 99.95% | 4,220: 3,764, 4,679, 4,153, 4,172, 4,099 | 1,426 | 1.95 | 37 | 17.3 |
| B | 8 frozen | `0c5ec1b` | 98.95% | 6,605: 2,604, 4,844, 5,023, 6,731, 7,504 | 1,871 | 2.50 | 11,772 | 19.9 |
| B | | `9322e9a` | all | 1,819: 2,018, 934, 913, 801, 1,911 | 830 | 1.34 | none | 17.3 |
| B | | `0c5ec1b` | all | 2,914: 2,629, 1,038, 1,011, 742, 3,388 | 913 | 1.56 | none | 19.0 |
| B | 8 killed, and back | `9322e9a` | 99.52% | 4,958: 1,977, 4,476, 4,334, 5,757, 2,420 | 1,317 | 2.16 | 5,586 | 16.3 |
| B | `--singles`, no fleets | `9322e9a` | 99.97% | 6,140: 6,949, 3,982, 3,697, 3,091, 6,217 | 1,142 | 3.37 | 506 | 31.6 |
| C | `wave` on lossy links | `9322e9a` | all | 532: 601, 491, 513, 458, 521 | 604 | 1.00 | none | 5.4 |

**The adopted window and client win both pairs.** *Wrong guess:* we suspected the lower goal. The old one does about as badly as the draft. It also does worse than it did
in the first trial, on other machines, so we have not cleared the cheaper checks.

**A wave takes 17 cores where it took 23,** and its ordinary epochs meet the aim. The first and the heavy one do not. A crest still fills 3.6 to 3.8 of 4 cores,
of which the validator has 2.3.

**The first epoch pays for fresh memory.** About an eighth of its busy time was the kernel preparing new pages. It was slowest in the first run on new machines,
both times. Its lanes also ask everyone to check, and its lone clients have yet to learn that the mesh is slow.

**With 8 frozen, the three machines that we traced were not full.** In the draft they used 2 to 3.4 cores for six seconds, and tails were held back 570 to 880 times a lane, against about 400 with none down.
So a slower machine, the tails or the window sets the pace. We have not found which.

**Validators that return at a crest now cost more votes than before,** when 99.98% were counted. All that got no receipt were in that epoch, and their last answers were
`busy` (4,213), `recovering` (1,153) and `no_quorum` (220). We have one run, and no cause.

**At 250,000 a second the machines are still full,** at 7.7 µs for each submission listed. The profile is flat, and fresh pages are again among its largest parts.

Two trials that gained nothing are `010d83d` (coarser merging, and peers' parcels first) and `d6d836f` (refusing what has lain in a socket).

## A third trial

The second trial left three questions that need a tenfold wave, and so more than one machine. This time we read every validator's metrics four times a second.

1. With 8 frozen, where does a submission spend its four seconds: at a client, in a waiting room, or in flight behind one slow machine?
2. Who refuses votes when 8 return at a crest, and for how long?
3. What do the first epoch and the steady rate gain if the allocator keeps its pages, or uses huge ones?

All ran at `9322e9a`, in this order, on one set of new machines. Reading the metrics took 2.5% of a core. The allocator's settings applied to the load too.

| `wave --scale 10`, unless it says otherwise | counted | receipt p99, and by epoch | worst lag | asks | cores | MB |
|---|---|---|---|---|---|---|
| 8 frozen | 99.78% | 6,355: 4,200, 4,603, 3,608, 3,655, 7,235 | 1,496 | 2.05 | 17.8 | 726 |
| 8 killed, and back | 99.54% | 4,747: 2,440, 4,460, 4,362, 5,744, 2,747 | 1,279 | 2.15 | 16.9 | 672 |
| none down | all | 2,179: 2,452, 978, 832, 829, 2,313 | 792 | 1.39 | 18.0 | 712 |
| pages kept for 15 s, in two arenas | all | 1,448: 1,840, 767, 773, 763, 1,138 | 742 | 1.15 | 14.5 | 638 |
| the same, with huge pages | all | 2,637: 3,485, 758, 696, 632, 1,437 | 869 | 1.32 | 15.7 | 747 |
| the same, `quarry --scale 25` | all | 794: 773, 910, 708, 716, 659 | 2,814 | 1.02 | 35.8 | 1,191 |

**Giving pages back after 50 ms cost a fifth of the validators' time.** *Wrong guess:* on one machine it had cost a tenth, so we thought it a small matter.
Huge pages make the first epoch much worse, and the later ones no better.

**With exactly 17 up, the mesh can fall to a quarter of its rate while most machines are half idle.** In the last frozen epoch, each validator took in 520,000
submissions a second at first, and 125,000 a second later. One was slow to take in the others' parcels, so their 16 windows closed, and each sent 1 to 5 MB a second.
Its own parcels were acknowledged promptly, so its window stayed open. It sent 15 to 27 MB a second, which kept it slow. The same happened in the epoch in which the 8
returned, and it began three seconds before any of them was reachable. *Wrong guess:* we had blamed their catching up.

## A fourth trial

Validators now keep their pages, and the one that holds the others up narrows its window first. Only separate machines differ enough in speed to show that.

1. Are 99.9% now counted with 8 frozen, and with 8 killed and back?
2. Does the wave meet its aim with default settings, and do 400,000 a second hold? If not, what fills first?

These ran in order on one set of new machines, at the draft `460a2e8`. It also let a cold lane share its checks, which was taken out again because it made three votes late in a test.

| `wave --scale 10`, unless it says otherwise | counted | receipt p99, and by epoch | worst lag | asks | cores | MB |
|---|---|---|---|---|---|---|
| 8 killed, and back | all | 2,752: 3,260, 2,997, 1,979, 2,487, 1,004 | 1,367 | 1.89 | 13.1 | 723 |
| 8 frozen | all but 5 | 2,972: 855, 3,401, 1,971, 1,857, 3,258 | 1,353 | 1.82 | 12.2 | 752 |
| none down | all | 771: 855, 564, 574, 542, 799 | 677 | 1.02 | 12.8 | 586 |
| `quarry --scale 40`. The load ran late from the third epoch | 96.1% | 10,589: 1,355, 7,988, 11,909, 11,732, 12,589 | 6,952 | 2.10 | 50.3 | 2,610 |

**The rate no longer collapses with 8 down.** In the heavy frozen epoch it stayed at about 250,000 to 480,000 a second. [slowest-of-seventeen.md](slowest-of-seventeen.md) has what each change gained.

**400,000 a second hold until the first cutoff,** on 3.0 of each machine's 4 cores. Counting 4.8 million entries then takes one thread 1.1 s of processor time, and it gets under half a core.
Receipts slow down, clients send copies, the API's share doubles, and the machines stay full. A tenth got no receipt. A validator spent 5.6 µs for each submission receipted, against the roofline's 1.8.

## The final figures

[performance.md](../docs/performance.md#on-separate-machines) needs every row from the one commit that ships. Do the draft's figures hold there, and on other machines?

They do, but for scale 40, which was worse. That page has the totals. These are in the order of running, on one set of new machines at `28c2648`, with a second set for the lossy links. No run broke a promise.

| `wave --scale 10`, unless it says otherwise | receipt p99 by epoch | cores |
|---|---|---|
| none down | 3,544, 577, 606, 596, 716 | 14.8 |
| 8 frozen | 1,226, 2,922, 1,769, 1,315, 3,233 | 12.2 |
| 8 killed, and back | 1,416, 2,634, 1,591, 1,116, 1,945 | 12.0 |
| `--singles`, no fleets | 6,000, 3,486, 2,906, 2,455, 5,438 | 27.8 |
| `quarry --scale 25` | 741, 886, 620, 608, 621 | 34.7 |
| none down, again | 1,244, 549, 540, 534, 665 | 12.8 |
| `quarry --scale 40` | 1,291, 12,894, 67,770, 47,094, 39,769 | 48.0 |
| `wave` on lossy links | 584, 472, 452, 443, 470 | 5.1 |

**The first epoch on new machines has taken over 3 s on each of the last five sets.** Every run starts new processes, so the machines are the cause. We think that the host has yet to supply their memory, but have not shown it.

**A validator spends 5.5 µs on a submission** at scale 25, where it spent 10 in the first trial. That is three times the roofline. The lag there was 2,539 in the first epoch, and 1,369 to 1,815 afterwards.

**At scale 40 the clients' machines fell behind too,** by 28 s against the draft's 5. We have not found why, so those receipt times say little about the mesh.

**Lone signatures fill the machines for longer,** and their clients still ask 3.3 validators a request.
