# A benchmark for lone clients

The benchmark counted only peers' traffic, had no TLS, and let its lone clients share a survey and their knowledge of the eras. Real snapshotters share nothing.

## Choices

- **The uplink is a kernel queue.** We considered a token bucket in the links' relays, and did not build it. The load's processes would have had to share it, and TCP behind a relay never sees a loss.
  A validator's packets are recognised by the ports that it listens on, and its calls by a destination address that only it uses.
- **Bytes come from the validators' metrics,** so that they can be read on separate machines too. A test holds them to between 75% and 105% of the kernel's count.
  Its first form compared the measured epochs with the whole run, and failed at 47% when the load ran 9 s late. It now compares whole runs.
- **A link between peers has one socket,** where it had two, and clients' links listen below the ephemeral ports. That is meant for 100 validators or 100,000 clients on one machine. We have not yet run either.
- **Lone clients run in worker processes, which are given only their own requests.** A client in an overload comes to ask all 25 validators, so 20,000 files hold only about 650 clients.
  At first each such process was a whole shard of the load, and only `bench` started them. Each read the whole trace, at about the time of a crest, and downloaded every batch from the anchor log, just when outcomes are due.
  With 200,000 clients that would have been 300 readers of each. Now one process for each machine plans, reads and records, and talks to its workers through pipes.
  We did not build the alternative of writing a trace for each process, which would have needed the records merged afterwards.

## Two mistakes in the first version

- **The certificates were P-384,** the library's default, where the manual said P-256. A profile showed it: that curve's arithmetic took about a third of the senders' time.
- **Lone clients could resume each other's TLS sessions,** since a process has one cache of tickets. A resumed handshake has no certificates, and is a fifth of the size. The load now turns resumption off.
  A real client could rarely resume in a crowd, because a server remembers only its last 256 sessions.

## A first run

This had 10,000 clients and 7 validators, on a debug build of nearly `20459948`:

```sh
tidemark bench --workload crowd --tls --spread --validators 7 --scale 0.25 --epochs 3 --uplink-mbit 200 --rtt data/world-rtt.csv
```

A client cost 18.3 kB an epoch, and held 4.4 connections. Each submission was checked 5.7 times. The machine was busy and the load ran up to 10 s late,
so the run says nothing about waits or the share counted, and retries inflate even these figures.

## In the field

### The question

What is the largest crowd of lone TLS clients whose worst epoch counts 99.9%, when each of 25 validators has four cores and 200 Mbit/s? And what fills first above it: processors, uplinks, connections or memory?

One machine cannot say. The validators alone have 100 cores between them, the clients' handshakes need dozens more at a crest, and our links add no loss to TCP.
The smallest set-up that can has a machine for each validator, one for the anchor log, and enough in each region to keep its clients on time.

### The set-up

Each validator had a four-core virtual machine (AMD EPYC with AVX-512) capped at 200 Mbit/s each way, with the round trips of `data/world-rtt.csv`, 1,500-byte packets, and 0.5% loss between regions.
A process could open 20,000 files, so a validator held at most 15,000 connections. Our own unit file would allow it 20,000. The clients had up to 24 eight-core machines, in their regions:

```sh
tidemark layout net --hosts HOST,... --anchor HOST --workload crowd --scale 1.75 --seed 77 --tls
tidemark load --mesh net/mesh.json --workload crowd --scale 1.75 --seed 77 --tls --spread --epochs 5 \
  --first-epoch 1 --shard I/24 --per-region 7,4,3,2,2,2,2,2
tidemark audit record --mesh net/mesh.json --tls
```

The program was that of the commit "Play lone clients in workers, and report their first epoch apart". Each row is one run of five epochs, on one seed. No run broke a promise.

**These machines were slow.** In its worst second, a typical validator lost 1.2 to 1.9 of its four cores to other tenants of its host, and the unluckiest lost 3. The tunnel that carried its packets took 0.8 more at a crest.
So no validator got over 2 cores for itself. Machines of an operator's own should do better.

### The figures

**The largest crowd that held was 70,000, leaving out the first epoch. 100,000 did not hold.** With the first epoch included, 50,000 counted 99.8% in one run, whose load was late, and all in another. Times are in ms.

| clients | counted, first epoch | counted, worst later one | later receipt p50, p99 | later outcome p99 | worst lag | asks | connections a client | kB a client | MB |
|---|---|---|---|---|---|---|---|---|---|
| 50,000 | 99.81% | 99.991% | 386, 1,771 | 3,336 | 622 | 1.62 | 5.3 | 19.9 | 518 |
| 70,000 | 99.22% | **99.950%** | 594, 2,803 | 3,355 | 1,125 | 2.49 | 5.2 | 24.9 | 715 |
| 100,000 | 97.73% | **95.93%** | 1,029, 7,118 | 4,836 | 990 | 3.12 | 3.6 | 27.5 | 773 |
| 50,000, with validators 0 to 7 frozen from the third crest | all | 99.930% | 948, 4,670 | 11,197 | 3,421 | 3.12 | 6.2 | | 703 |

The load was on time in every epoch of the last row. In the others it ran late in the first epoch, by 1,339, 149 and 295 ms at the p99, and at 50,000 also by 228 ms in the second.
With no fault, the worst later epoch was always the second, which meets the first one's stragglers. At 100,000 the third counted 99.87%, and the last two all, including the heavy one.
So a crowd of that size might hold if it arrived gradually. We did not try that, nor 200,000, for which the load would have needed about 400 cores.

### What fills first

1. **The uplink, at every cutoff, from 50,000 clients.** All outcomes leave at once. A typical validator offered 225 Mbit/s in its busiest second at 50,000, and 414 at 100,000, and TCP sent the excess again.
   That delays outcomes by about 2 s, and probably also a wave that comes early in the next epoch. During a wave itself the uplink carried only 50 to 120 Mbit/s.
2. **Connections, from 70,000.** A client asks a second validator after 700 ms, and up to nine 600 ms later, and keeps those connections. A first receipt, behind a handshake with a distant validator, usually took longer than 700 ms.
   So a client held five connections after five epochs. *Wrong guess:* that it draws a new validator for each request. With no delays, each kept to one.
   At 70,000 the validators were at their limit of 15,000. At 100,000 they reached it within 2 s of the first wave, and from then on each newcomer evicted another.
3. **Processors, with those handshakes. We think that this is what loses votes.** At 100,000, a validator's machine stayed over 3 of its 4 cores from the first wave until the third epoch's end.
   Its uplink was under half full for most of that time. Validators closed 67,000 connections that had waited 5 s, and refused almost nothing for want of room in a lane.
4. **Memory did not fill.** The largest validator held 773 MB.

A client cost the validators 3.5 ms of processor time in each epoch, all of them together. Of its 27.5 kB at 100,000, peers got 4.7 and the client 22.9. The interfaces counted 33.8, with packets that were sent again.

This is one validator's machine, for 3 s of the fourth wave and 3 s from that epoch's cutoff, with 100,000 clients:

| | API | workers | driver | links | allocator's thread | other threads | tunnel | idle |
|---|---|---|---|---|---|---|---|---|
| the wave | 28% | 8% | 7% | 3% | 3% | 3% | 19% | 23% |
| the cutoff | 20% | 3% | 3% | 1% | 1% | 3% | 21% | 40% |

The API's threads take over half of the validator's time, and a third of theirs is in the kernel. The profile is flat: their largest entries are SHA-512 (2.0% of the machine) and X25519 (1.4%).

### What the load needs

*Wrong guess:* we expected 11 machines to be enough for 100,000 clients. They ran 5 to 8 s late with 25,000 and with 50,000, and those runs counted only 92% and 87% in their worst epochs.
A late client times out, asks more validators and so makes more handshakes, which makes it later still. In the run of 25,000, only machines that were losing half their cores to other tenants fell behind.

We then gave the validators addresses in place of names, which spares a thread for each connection, and doubled the machines. The load's allocator was also told to keep freed pages. We did not measure those apart.
**One eight-core machine kept about 4,500 clients on time.** In a first run of 100,000, one machine had 8,500. Its tunnel dropped 1.3 million packets, and 99.8% of the sends that got no receipt were its own.

All of one machine's clients share an address, and a full validator evicts from the address that holds the most. Real clients would be evicted more evenly.

## A second trial in the field

### The question

Outcomes are now under a kilobyte, a client asks fewer validators and closes the losers, and a validator can have gateways.
What is now the largest crowd of lone TLS clients whose worst epoch counts 99.9%, on the same 25 four-core machines with 200 Mbit/s, the world's round trips,
1,500-byte packets and 0.5% loss? What is it when 8 fail at a crest? And what fills first above it?

One machine still cannot say. The validators have 100 cores between them, and a crowd of 200,000 needs over 200 more to send on time.

### The set-up

The validators' machines and links were as before (AMD EPYC with AVX-512). A process could open 20,000 files, so a validator held at most 18,976 connections. The anchor log had two cores.
The clients had 40 eight-core machines (`--per-region 12,7,5,4,4,3,3,2`), and the seed was 78. Each row is one run of five epochs, in which every client starts cold in the first.
To fail 8, validators 0 to 7 were frozen at the third crest, and stayed so. These machines were again slow: at a crest the tunnel and other tenants left a validator about 2 of its 4 cores.

### At "Wait longer for a large batch's statement"

That commit has statements, the client's rule, one queue, slots and the small certificate. It lacks the later cuts in packets. Times are in ms.

| clients | counted, first epoch | counted, worst later one | receipt p99: first, later | later outcome p99 | asks | connections a client | kB a client | MB |
|---|---|---|---|---|---|---|---|---|
| 200,000 | all | all | 3,957, 1,777 | 1,906 | 1.07 | 1.10 | 6.9 | 614 |
| **300,000** | **99.938%** | all | 6,085, 2,882 | 2,909 | 1.26 | 1.04 | 8.0 | 999 |
| **200,000, 8 failing** | all | **99.998%** | 2,917, 5,187 | 7,340 | 1.36 | 1.05 | | |
| 250,000, 8 failing | all | 84.9% | 4,068, 13,193 | 19,552 | 2.22 | 3.07 | | |
| 400,000, 2 gateways each | 71.6% | 0.006% | 14,547, 14,779 | 30,109 | 8.77 | 11.38 | | 1,111 |

The audit found no broken promise in those five. The load was on time, except in the last, once it had collapsed. The bytes are those of the machines' interfaces, without the first epoch.
Two more runs of 400,000 had no gateways, and were not audited. In one, the batches listed 69% of the first epoch's votes, and under 1% from the fourth.
In the other the crowd arrived over three epochs. It held at 280,000, and collapsed once all had come. Stray packets from the run before it still reached one of its validators.

**What fills first is the processors, with handshakes, and the clients then keep them full.**

1. A new client's receipt takes over 2 s, so it calls a second validator. At 300,000 that doubled the connections in the first epoch, and validators reached their limit and evicted.
2. At 400,000 nearly every client goes on to nine. A validator's machine finished about 7,000 handshakes a second, and few of them led to a receipt. Packets were lost, which began more handshakes.
   **That did not end with the wave.** We cannot say how much of it is the tunnels, which seemed to carry about 35,000 packets a second at most. Batches stayed final within 1.7 s throughout.
3. **Clients whose first request was slow also asked the anchor log for handovers.** That filled its connections at 200,000 already. At 300,000 a reader saw the first batch 10.9 s late, though it was final after 1.1 s and anchored after 2.2.
4. With connections made, processors and uplinks fill together. At a later crest of 300,000, a typical machine used 3.1 of its 4 cores and sent 180 Mbit/s.

This is one validator's machine, for 3 s of a wave:

| | API | workers | driver | links | tunnel | idle |
|---|---|---|---|---|---|---|
| 200,000, the fourth wave | 14% | 8% | 6% | 4% | 17% | 39% |
| 400,000, the first | 30% | 9% | 5% | 5% | 26% | 14% |

A client cost the validators 0.9 ms of processor time in each epoch, all of them together, where it had cost 3.5. One eight-core machine kept 8,000 clients on time with half its cores.
The load now makes each client before its first request is due, and its workers keep freed pages. We did not measure those apart from the library's own savings, which are probably most of that gain.

### After the cure for that storm

A client in a crowd now has at most two tries under way while none is answered, and a slow first request no longer sends it to the anchor log. Validators also send fewer packets.
Does a crowd of 400,000 now recover, and does 250,000 hold when 8 fail? The storm needs real loss and round trips, so this took the same machines again.

We got other machines, which are an older kind of EPYC (family 25, model 17, with AVX-512). We did not note the first set's model, but it had one more instruction set. So the rows above do not compare with these,
and we ran the earlier commit here once as a control. The others are of "List the pages on a light start and on old proofs".

| clients | counted, first epoch | counted, worst later one | receipt p99: first, later | later outcome p99 | asks | connections a client |
|---|---|---|---|---|---|---|
| **150,000, 8 failing** | all | **all** | 2,873, 4,479 | 3,211 | 1.17 | 1.01 |
| 200,000, 8 failing | all | 93.6% | 3,161, 9,799 | 14,799 | 2.13 | 2.41 |
| 300,000 | 90.0% | 99.911% | 12,051, 4,878 | 4,357 | 1.77 | 1.13 |

The audit found no broken promise in those three. The run of 300,000 had only 1 to 4 s in which to sign ahead, and its load was 21 ms late at the p99.
Two more runs were not audited, so we know only how many entries their batches had, for each 100 votes that were sent in that epoch. Late votes are among them.

| | epoch 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 250,000, 8 failing in the third | 100 | 100 | 99 | 64 | 16 |
| the control: 300,000, before the cure | 87 | 64 | 45 | 19 | 14 |

- **The cure ends the storm of a first wave.** On the same machines, 300,000 collapsed without it and recovered in one epoch with it. That is one run of each, and the commits differ in other ways too.
- **It does not end the storm that follows a failure.** With 8 frozen, 250,000 still collapsed, and 200,000 got worse two epochs after the failure. The frozen validators' machines were still being called tens of thousands of times a second.
- **A storm still fills the anchor log's connections,** though now only once clients have failed, some seconds later. A reader saw batches up to 52 s late.
- With all 25 up, 250,000 were all listed in their first two epochs. We did not run that crowd for five, nor 400,000 again.

So these machines held 150,000 with 8 failing, and the earlier ones 200,000. The target of 400,000 is missed, and by more when validators fail.

## A third trial: after the cures for the storm that follows a failure

### The question

[Where the time goes](where-the-time-goes.md) showed that validators were busy with handshakes that nobody needed. A client in a crowd now waits 3 s for its own validator, sends no probes, and ends its other calls once one is taken.
Its outcomes wait on the connection that it has. A handshake is smaller, a server takes the newest caller first, and a full one keeps its voters. How large a crowd now holds with 8 frozen, and what fills first above it?
And does a receipted vote survive when the validators' machines really lose power? One machine can answer neither.

### The figures

The set-up is that page's, so the 8 busiest are frozen. The program is that of "Make the next call after 700 ms, since a call ends once another is taken", and the seed was 81.
**We got newer machines than for that page** (EPYC family 26, model 2), which also lost less to other tenants. We ran no control on them, so part of the gain in counted votes may be theirs. The counts of calls and packets depend less on that.

| clients | gateways | counted in each epoch | later receipt p99 | later outcome p99 | worst lag | calls a client in epochs 1 to 5 | kB a client | MB |
|---|---|---|---|---|---|---|---|---|
| 220,000 | | all | 5,069 | 6,994 | 4,888 | 1.1, 0.0, 0.5, 0.1, 0.2 | 5.4 | 901 |
| 300,000 | | all, all, 99.94%, all, 99.997% | 6,448 | 9,616 | 1,995 | 1.1, 0.0, 1.3, 0.5, 1.0 | 6.0 | 1,122 |
| **350,000** | 2 | all, all, all, 99.999%, **99.96%** | 7,234 | 5,801 | 2,338 | 1.5, 0.0, 1.3, 1.7, 1.7 | 7.8 | 2,065 |
| 400,000 | 2 | 99.5%, all, 98.3%, 88%, 77% | 13,848 | 11,574 | 3,537 | 2.8, 0.2, 2.2, 4.8, 5.5 | 7.7 | 2,378 |

No audit found a broken promise, and the load was on time. Before the cures, 220,000 clients made 2.4, 1.6, 4.8, 7.6 and 9.5 calls each. With all up, a connected client now costs 6 packets each way in an epoch, where it cost 29.

- **What fills first is still the processors, with handshakes, but a real queue now starts them.** At 400,000 a survivor needs about 5 s for its wave, and the busiest send at the uplink's limit. After 3 s, everyone who is still waiting calls another validator.
  In the fourth epoch nearly every client had a live connection, yet the crowd made 1.9 million calls. A survivor then took 9,000 a second, and its receipts fell from about 13,000 a second to 3,500.
- **Without gateways, the limit on files binds from about 300,000.** Survivors held their 18,976 connections and evicted up to 2,800 a second, and the evicted waited up to 16 s for outcomes.
- **Gateways saved no processor time.** With all up, a connected client cost 0.57 ms an epoch with them, and 0.50 without. They had only the public chain of certificates, and took 27% of a machine in the wave of the freeze, where their validator took 15%.
- The lag of 4.9 s was one agreement that took 3.7 s on idle machines. It passed over its favourite, and needed the coin.

### Cutting the power

150,000 clients sent for eight epochs, with seed 82. A cut ends a machine's programs without closing their connections, and drops whatever they had written and not synced.
Validators 0 to 7 were cut at the second crest, and started again 9 s later. At the fifth, which is the heavy one, 17 were cut. The other 8 followed 3 s later, and all were started again 7 to 8 s after the crest.

**The audit found every receipted vote in a batch,** and no other broken promise. Receipts and batches resumed 4.0 s after a quorum was back. The fifth epoch, whose cutoff came as they started, counted 22%. Every other counted all.
While all the ports refused, the crowd made up to 700,000 calls a second.

## A fourth trial: at `3da8b220`

### The question

A client now pings its own validator before it leaves it, and no longer rests a live one for two slow receipts. Gateways have the small certificate, and a server takes callers in order until they have waited 1 s.
What is the largest crowd that holds on new seeds, does memory stay level, and does a cut of all 25 machines in the same instant lose anything? The machines were of the same kind as in the third trial.

### The figures

[The table](#each-run-of-the-fourth-trial) is below. No audit of the ten runs found a broken promise. **300,000 held on four seeds, and 350,000 on two of three.** We tried no size between them, or between 350,000 and 400,000.

| 8 frozen, 2 gateways | seed | third crest, s into its epoch | counted in that epoch | calls a client in epochs 1 to 5 |
|---|---|---|---|---|
| 300,000 | 91 | 1.5 | all | 1.1, 0.0, 1.0, 0.1, 1.2 |
| | 92 | 3.1 | all | 1.1, 0.0, 0.6, 0.1, 0.2 |
| | 93 | 5.1 | 99.998% | 1.1, 0.0, 1.2, 0.2, 0.2 |
| | 94 | 2.9 | all | 1.1, 0.0, 0.6, 0.2, 0.1 |
| 350,000 | 91 | 3.4 | all | 1.3, 0.1, 0.9, 0.9, 0.7 |
| | 92 | 5.2 | 99.40% | 1.2, 0.0, 1.9, 0.3, 0.5 |
| | 93 | 4.3 | all | 1.2, 0.0, 0.8, 0.2, 0.2 |
| 400,000 | 91 | 1.9 | 97.5% | 3.2, 0.1, 2.8, 1.7, 2.4 |

- **400,000 now recovers.** After the freeze it counted 99.8% and 99.96%, where the third trial counted 88% and 77%. The seeds and machines differ, and we did not measure the changes apart.
- *Wrong guess:* the third trial's one run suggested 350,000. That depends on the seed, and the one that missed has the latest wave.
- In the run of 400,000, clients gave up on 987 outcomes, and the first epoch's lag was 3.7 s. A cold crowd of that size is at the edge too: it made 3.2 calls a client in that run, and 1.4 with the same traffic in the run with none down.
- The largest memory in each five of the 25 epochs, at the typical survivor, was 416, 449, 440, 446 and 432 MB. With its gateways it was 1,373, 1,577, 1,598, 1,644 and 1,678. So we have not shown that gateways level off.
- **All 25 lost power within 0.3 s,** about half a second after a crest of 150,000 clients (seed 95). No receipted vote was lost. They were started again with 4 s of the epoch left, and it counted all. The crowd made 12 calls a client in that epoch.

### What was not run

There was no run of 100 epochs, none of this build without gateways while 8 were frozen, and none with 8 killed and back at the full size. The older machines of [the first table](where-the-time-goes.md) never ran a cured build.

We ran two crowds on one 32-core machine, with the third trial's program, while it was also compiling. Both audits were clean, but the load was too late for the figures to mean anything. The second was not run with 2 validators failing.

| `--workload crowd --tls --spread` | the load's lateness, p99 | its cores | counted |
|---|---|---|---|
| `--rtt data/world-rtt.csv` | 14.8 s | 21.8 | 34% |
| `--validators 7 --scale 2.8 --gateways 2 --uplink-mbit 200` | 17.5 s | 10.2 | 49% |

### Each run of the fourth trial

| clients | seed | counted | receipt p99 | outcome p99 | worst lag | kB sent for a client and epoch | MB, with gateways |
|---|---|---|---|---|---|---|---|
| *8 frozen: the aims* | | (99.9%) | (6,000) | | (2,000) | (6) | (4,000) |
| 300,000 | 91 | 99.99% | **6,747** | 4,289 | **2,014** | **6.5** | 1,493 |
| | 92 | all | 5,640 | 3,977 | **2,383** | **6.5** | 1,373 |
| | 93 | 99.998% | 5,918 | 6,155 | **3,200** | **6.7** | 1,476 |
| for 25 epochs | 94 | all | 5,559 | 4,415 | 1,786 | **6.2** | 1,781 |
| 350,000 | 91 | all | **6,758** | 5,971 | **2,303** | **7.2** | 1,938 |
| | 92 | **99.40%** | **6,823** | 5,083 | **2,067** | **7.1** | 1,780 |
| | 93 | all | 5,821 | 4,190 | 1,832 | **6.9** | 1,689 |
| 400,000 | 91 | **97.5%** | **10,188** | 11,832 | **3,716** | **7.2** | 2,226 |
| *None down: the aims* | | (99.99%) | (2,000) | (3,000) | (1,000) | (5.5) | (4,000) |
| 400,000 | 91 | all | **5,368** | **3,241** | **1,832** | **7.6** | 1,593 |

In two runs the load was up to 134 ms late at the p99, in the first epoch only: 350,000 with seed 93, and 400,000 with none down.
Over the 25 epochs, a validator's two gateways together grew from 960 to 1,250 MB. [gateway-limits.md](gateway-limits.md) has the cause.

On processors of family 25, `428e5a6f` later served 300,000 clients of other traffic. With 8 frozen at a crest it counted 96.95%. After three epochs without a quorum, the next counted nothing, 27%, 63% and 98.5%.

## A fifth trial: one call at a time

### The question

A client now makes one call at a time, in an order that its key fixes, and a validator says when it has a vote and when there is no quorum.
Does a crowd of 400,000 then count 99.9% while its 8 busiest validators freeze at a crest? Does the first full epoch after an outage count 99%? If not, what fills first? And what does each change gain by itself?

One machine cannot say. The 17 survivors have 68 cores between them, the crowd needs 320 more to send on time, and a storm of calls needs real round trips and loss.
The smallest set-up that can is that of the second trial, with one more machine, which audits each run while the next begins.

Before that, four validators and two clients' machines try out the measurements. Only real machines show how long a load takes to start, and whether its record can be gathered over lossy links between two runs.

The code before the change gets two short runs at the full size. Its last table was made before epochs could be troubled, and had no profile of a gateway.
Where does a survivor's time go now, how long is the queue on its uplink, and how is the epoch of the freeze judged?

### The set-up

We borrowed the machines three times, and always got the older processors (AMD EPYC family 25, model 17, with AVX-512). Validators lost a fifth of their time to other tenants on the first two sets, and a seventh on the third.
So only runs in one table compare. Every run had two gateways a validator, and was audited. Only those of `428e5a6f` broke a promise.

An *outage* kills the 8 busiest at the second crest and freezes the ninth. That one thaws at the fifth crest, and the others start at the seventh.
Meanwhile 40% of the clients send each vote again every 15 s. A *displaced* client is one that was connected to a validator that failed, and its calls are the whole crowd's in that epoch.

### Before the change

One run of `5e23c51c` had 400,000 clients and seed 101. Its four epochs counted 68%, 94%, 73% (the freeze) and 84%. All were judged strained. We gave up a second run, since a collapse compares nothing.

- **The first epoch was the hardest, and was short of processors before it stormed.** With one call a client, the machines were 3% idle and served 52,000 clients a second. The storm began 3 s into the wave.
- The largest entry in a survivor's profile was the kernel's clearing of new pages for the gateways, at four times the key exchange. [A gateway now touches its memory first](page-faults.md), and the entry is gone from the last runs' profiles.

### What the switches gain

These are single runs of "Record the model of storms, and the short queue of callers", with switches added. They had 300,000 clients and seed 101, and the 8 busiest froze in the third epoch.

| | counted | 97% had receipts, s: cold, calm, frozen | calls for each displaced client | peers' packets lost, calm |
|---|---|---|---|---|
| as it was: a round ends with f + 1 calls at 6 s | 97.9% | 6.4, 4.3, 9.9 | 6.3 | 14% |
| it ends only at the last call | 99.994% | 6.5, 4.0, 7.9 | 2.5 | 12% |
| it does not end while a validator gives signs | 99.996% | 6.3, 4.1, 7.4 | 1.8 | 13% |
| that, with huge pages | 99.9996% | 6.6, 4.1, 7.7 | 1.8 | 11% |
| that, with a window that never narrows | all | 6.5, 3.7, 8.2 | 1.7 | 3.5% |

All but the first also gave a first handshake 4.5 s. The first displaced 119,000 clients, and the others about 102,000.
After an outage (seed 104), the first row's rule counted 75% in the first full epoch, which was judged stopped. The third's counted 99.5%. [Neither gain was kept](one-call.md#in-the-field), because both help liars.

- With 400,000, the first row's rule counted 69%, 99.98%, 78% and 93%. [The last of those was judged stopped](bugs/counting/a-flicker-stops-an-epoch.md), which is fixed.
- **Peers lose packets to the validators' own bursts.** In a calm wave 4.6% of all packets vanished between the interfaces, though the uplinks averaged 65%. Most of that ended with the open window, in one run.
- *A mistake in the load:* each client closed its connection after its last outcome. That tripled the packets while the last epoch's other outcomes were leaving, in these runs and all earlier ones. Clients now stay until the load ends.
- We did not run the switches for outcomes, paced receipts or the queue of callers. Their own pages have what they gain on one machine.

### The last runs, at `177a8b6c`

The seeds were new, and `428e5a6f` ran last on the same machines, with its own load and the new audit. The 8 busiest froze in the third epoch. Times are in seconds, and the last three columns are of that epoch.

| clients | seed | counted in each epoch, % | 97% had receipts | 99% had outcomes | calls for each displaced client |
|---|---|---|---|---|---|
| 250,000 | 211 | all, all, 99.996, all, all | 7.3 | 2.6 | 3.4 |
| | 212 | all, all, 99.977, 99.993, 99.999 | 7.1 | 2.8 | 3.4 |
| | 213 | all | 6.5 | 2.5 | 2.1 |
| `428e5a6f` | 211 | all, all, **97.4**, 99.96, 99.998 | 8.9 | 10.9 | 6.0 |
| 300,000 | 211 | all, all, **99.83**, 99.93, 99.991 | 8.3 | 2.8 | 3.9 |
| | 212 | all, all, 99.97, 99.985, 99.999 | 7.5 | 2.8 | 3.1 |
| | 213 | all, all, **99.86**, 99.95, 99.996 | 8.1 | 3.5 | 3.8 |
| `428e5a6f` | 211 | all, all, **97.6**, **99.7**, **99.8** | 10.2 | 8.3 | 6.7 |
| 400,000 | 211 | **99.0**, all, **95.4**, **99.1**, **99.8** | never | 5.2 | 6.8 |
| | 212 | **98.2**, all, **98.3**, **99.3**, **91.3** | never | 3.3 | 5.3 |
| | 213 | **99.7**, all, **85.2**, **95.1**, **98.2** | never | 12.8 | 9.6 |
| `428e5a6f` | 211 | **79.8**, 99.94, **74.4**, **80.3**, **74.9** | never | 18.2 | 5.3 for each lost connection |
| no round's end while a validator gives signs | 211 | **99.6**, all, **94.5**, **99.5**, 99.93 | 11.7 | 7.6 | 4.4 |
| none down | 211 | **99.3**, then all | 5.2 | 2.0 | |

The row without a round's end has the switches' client and the last runs' servers. These had 300,000 clients:

| | seed | counted in each epoch, % | calls a client in each epoch |
|---|---|---|---|
| 8 killed in the third, and started in the fifth. The 8 busiest frozen behind live gateways in the eighth | 212 | all, but **99.89** in the eighth | 1.1, 0.0, 2.5, 0.0, 0.2, 0.0, 0.1, 2.6, 0.2 |
| an outage | 214 | all, 36, 0, 0, 70, **96.5**, **84.8**, 99.996 | 1.2, 2.7, 1.1, 1.1, 5.7, 6.3, 6.0, 0.6 |
| the same with `428e5a6f` | 214 | all, 37, 0, 0, 0.9, **0.6**, **26**, **68** | 1.7, 8.8, 16.9, 11.7, 10.2, 11.7, 7.8, 2.4 |

- **Two results were wrong,** one each in the worst epochs of seeds 212 and 213 at 400,000. Both were exact ties of the full turnout, in strained epochs, which the audit counts and allows.
  `428e5a6f` has no troubled epochs, and gave 31, 55 and 758 wrong results at the three sizes, and 722 around the outage. The audit reports those as `minority_result`.
- Only the outage's epochs were judged stopped, from that of the fault to that of the return.
- Clients gave up on 39,837 outcomes in the outage, and on 9 to 35 in each run of 400,000 with 8 frozen. We did not trace them.
- Behind live gateways, 1,095 submissions ended as `recovering`, which is about as many as did not count. We did not trace those either.
- The load was over 100 ms late at the p99 in the first epoch of the run with kills, in the outage's fourth and fifth epochs, and in the first epoch without a round's end. It was at most 240 ms late.
- The program lacks the later "Keep the connections that several members of a crowd share". These clients share none.

### Who else pays

We timed `428e5a6f` and `572f756d` in turn on one idle 32-core machine without AVX-512, three times each. Each run had three epochs of seed 733, with world round trips. All counted every timely vote, and none is left out.

| | | receipt p99, ms | worst lag, ms | the validators' cores | the load's |
|---|---|---|---|---|---|
| `quarry` | `428e5a6f` | 313, 314, 313 | 525, 537, 525 | 5.64, 6.00, 5.76 | 1.56, 1.64, 1.58 |
| | `572f756d` | 314, 320, 315 | 527, 614, 531 | **6.34, 6.72, 6.19** | 1.77, 1.89, 1.73 |
| with 8 crashed | `428e5a6f` | 850, 848, 861 | 752, 758, 830 | 5.26, 4.98, 5.56 | 1.91, 1.82, 2.08 |
| | `572f756d` | 848, 846, 863 | 764, 752, 806 | 4.77, 5.08, 5.55 | 1.79, 1.90, 2.10 |
| `wave --fleets 0.75 --spread` | `428e5a6f` | 507, 509, 520 | 508, 507, 502 | 3.63, 3.85, 3.65 | 0.97, 1.04, 0.97 |
| | `572f756d` | 511, 503, 515 | 499, 500, 501 | 3.86, 4.10, 3.80 | 1.07, 1.16, 1.03 |

Receipts, asks and memory are the same. **Under `quarry` the validators took a tenth more cores,** and so did the load. These runs do not say why.
The machine waited 71 s for its host in the newer commit's second turn, and 8 to 22 s in the others.
