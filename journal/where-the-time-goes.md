# Where the time goes

## The question

With 8 of 25 validators frozen at a crest, a crowd of 150,000 lone clients holds, and one of 200,000 does not. What fills first, who opens the connections of the storm that follows, and when?
And how far is each phase of an epoch from the hardware's limit, at the target of 400,000?

One machine cannot say. The validators have 100 cores between them, the crowd needs 320 more to send on time, and the storm needs real loss and round trips.

## The method

The machines and links are those of [the earlier trials](crowd-benchmark.md#a-second-trial-in-the-field): 25 validators with four cores and 200 Mbit/s, and 40 eight-core machines for the clients.
The processors were AMD EPYC, family 25, model 17, with AVX-512. These are virtual machines, which share their hosts with other tenants, and whose packets pass through a tunnel that runs on their own cores.
So speeds differ between machines and between runs.

Each run has five epochs of `--workload crowd --tls --spread`. Everyone connects in the first. At the third crest, the 8 validators that hold the most connections are frozen.
The earlier trials froze validators 0 to 7, which is milder: clients drift away from slow machines, so the 8 busiest are among the fastest. At 220,000 they had 44% of the clients.

Every machine noted, four times a second, each thread's time on a processor and in the queue for one (`schedstat`), its stolen and idle time, its packets, and the kernel's TCP counters. Validators' metrics were read twice a second.

### The limit

An epoch's work is a wave of votes that lasts 2.9 s, and then a batch and its outcomes. We count the least time from the first vote to the last receipt, and from the cutoff to the last outcome.

| with 17 validators up | 220,000 | 400,000 | how it is counted |
|---|---|---|---|
| clients of each | 12,900 | 23,500 | spread evenly |
| the wave's bytes | 2.3 s | 4.2 s | 4.5 kB a client at 200 Mbit/s: 2.2 to peers, 2.0 of receipt, and a 1 kB handshake for the third who move |
| the wave's computing | 1.2 s | 2.2 s | 0.37 ms a client on four whole cores, from the costs of signatures, TLS and HTTP/2 measured alone |
| **first vote to last receipt** | **3.2 s** | **4.5 s** | the longest of those and the wave itself, and 0.33 s for a round trip to a quorum |
| cutoff to anchored batch | 0.8 s | 0.8 s | five steps between validators, and the trip to the log |
| **cutoff to last outcome** | **1.3 s** | **1.7 s** | that, and 0.95 kB a client |

With all 25 up and everyone connecting, the wave's limits are 3.2 and 3.6 s, and the outcomes' 0.8 and 1.1 s.

## Before the cures, at `a83b4b98`

The seed was 81. The run of 220,000 counted 99.86%, all, 87%, 77% and 47% in its five epochs, and its audit found no broken promise.
The run of 400,000 collapsed in its first epoch, with all 25 up. **It was not audited,** because 6 of the 40 loads had not ended 90 s after the last cutoff. Its receipts and outcomes are those of the other 34.

Times are in seconds. Three figures are when half of the machines had finished, when 90% had, and when the last had. The machines are the clients' 40, except for the final batch, where they are the 17 validators that stayed up.

| | 220,000, all connecting | 220,000, 8 frozen | 400,000, all connecting |
|---|---|---|---|
| **From the wave's first vote** | | | |
| the limit | 3.2 | 3.2 | 3.6 |
| connecting: 95% of the epoch's calls were made | 6.4, 6.4, 6.9 | went on to the cutoff | went on to the cutoff |
| receipts: 97% of a machine's requests had one | 6.7, 7.0, 8.2 | never, on over half | never |
| **From the cutoff** | | | |
| the limit for outcomes | 0.8 | 1.3 | 1.1 |
| the batch was final | 1.5, 2.0, 3.7 | 2.6, 2.7, 3.0 | 1.2, 1.3, 3.7 |
| the log anchored it | 1.5 | 4.2 | 4.7 |
| a reader had it | 3.4, 4.2, 4.4 | 19, 51, 52 | never |
| outcomes: 99% of a machine's were verified | 6.7, 7.1, 8.2 | 33, 35, 35 | 15, 18, 23 |
| **One request: typical, and slowest 1%** | | | |
| receipt | 2.0, 5.8 | 3.6, none came | 7.5, none came |
| of that, inside the validator (mean) | 0.4 | 1.2 | 0.5 |
| outcome | 5.1, 7.0 | 7.2, 34 | 2.1, 15 |
| calls that a client began | 2.4 | 4.8 | 6.8 |
| **A validator's four cores, until 90% had receipts or the cutoff came** | | | |
| computing: API | 27% | 21% | 23% |
| computing: driver | 6% | 6% | 5% |
| computing: workers | 5% | 4% | 3% |
| computing: links and other threads | 5% | 5% | 4% |
| sending and receiving: the tunnel | 17% | 18% | 20% |
| the rest of the kernel | 9% | 11% | 13% |
| waiting: stolen by other tenants | 25% | 22% | 23% |
| waiting: idle, for the disk | 1% | 1% | 1% |
| waiting: idle, for packets or peers | 5% | 12% | 8% |
| **Meanwhile** | | | |
| share of the uplink in use | 41% | 34% | 36% |
| packets a second, in and out | 56,000 | 58,000 | 81,000 |
| share of the time in which a sync was under way | 56% | 45% | 51% |

A sync took about 12 ms, beside the other work. Threads of the validator stood in the queue for a processor for about twice as long as they ran.

**Why the last were last.** In the first column it was slower machines. Four validators lost 1.7 to 2.8 cores to other tenants, where the typical one lost 0.6. They had nine tenths of the requests that got no receipt before the cutoff,
and two of them were last with the batch. The last clients' machines had lost over half of their cores. In the second column it was the fault: 36% of the frozen validators' clients had no receipt by the cutoff, and 7% of the others.
In the third there was no tail, since every machine had too much to do.

### What fills first, and who calls

**The machines were busy, mostly with work that nobody needed.** A validator got about 1.7 cores. It could pass about 40,000 packets a second each way, which fills the tunnel's one thread, and finish 3,000 to 4,500 handshakes. Its uplink was under half full.

1. **Clients call a second validator even when none is down.** In the second epoch all were connected and all 25 were up, yet each client began 1.6 calls, within 2 s of sending.
   That epoch's wave took 29 packets each way for each client, of which 2.7 were between peers. An outcome took 1.2. At 400,000, 17 validators have time for about 15.
2. **After the freeze, everyone calls.** The 95,000 clients that had lost their validator needed 5,600 handshakes from each survivor, which is under 2 s of work. The crowd began a million calls.
   Connections to live validators went from 0.6 to 1.9 a client, and reached the limit of 18,976 within 5 s. From then on a validator evicted 2,000 to 3,000 a second, and never caught up.
3. **Clients keep calling the frozen.** To the end of the run, each had about one call to them under way. The kernel repeats an unanswered call every second, so the crowd's 195,000 calls a second came with 460,000 repeats.
   At 400,000 that was all that was left: a survivor was called 39,000 times a second, accepted 250, and had 1.6 cores idle.
4. **The anchor log is called from 6 s after the freeze,** and its readers then wait 20 s or more.

*Wrong guess:* that the wait for outcomes opens many of the connections. At each cutoff, calls fell from about 150,000 a second to between 20,000 and 60,000, until the next wave.

**The tunnels make a collapse last longer than a real network would.** They queue what they cannot carry, where a router would drop it. The anchor log was still getting 15,000 calls a second 70 s after the clients had stopped making them.

## After the cures, at `3da8b220`

These machines were newer (EPYC family 26, model 2), so the two tables do not measure the cures alone. Each validator had two gateways on its machine. All three runs were audited, and broke no promise.
The first two columns are the epoch of the freeze, with seeds 92 and 91. They counted all, and 97.5%. The third is the second epoch of a run with none down, with seed 91, and counted all.

| | 300,000, 8 frozen | 400,000, 8 frozen | 400,000, all up and connected |
|---|---|---|---|
| **From the wave's first vote** | | | |
| the limit | 3.5 | 4.5 | 3.2 |
| connecting: 95% of the epoch's calls were made | 6.9, 7.1, 7.4 | 8.9, 8.9, 9.2 | hardly any were |
| receipts: 97% of a machine's requests had one | 7.0, 7.2, 7.2 | 11.5, 11.5, 11.6 | 4.5, 4.7, 4.8 |
| **From the cutoff** | | | |
| the limit for outcomes | 1.5 | 1.7 | 1.1 |
| the batch was final | 2.1, 2.2, 2.2 | 1.5, 1.7, 1.9 | 0.6, 0.7, 0.8 |
| the log anchored it | 2.1 | 1.5 | 0.7 |
| a reader had it | 2.7, 3.0, 3.4 | 2.2, 2.5, 2.8 | 1.9, 2.2, 3.4 |
| outcomes: 99% of a machine's were verified | 8.3, 9.0, 9.5 | 8.1, 8.1, 8.3 | 3.6, 3.7, 3.8 |
| **One request: typical, and slowest 1%** | | | |
| receipt | 1.9, 5.9 | 3.2, none came | 1.4, 3.3 |
| of that, inside the validator (mean) | 0.7 | 0.9 | 0.8 |
| outcome | 3.0, 4.4 | 3.0, 8.1 | 1.5, 3.6 |
| calls that a client began | 0.55 | 2.8 | 0.02 |
| **A validator's four cores, until 90% had receipts or the cutoff came** | | | |
| computing: gateways | 17% | 28% | 15% |
| computing: driver | 5% | 5% | 5% |
| computing: workers | 4% | 4% | 8% |
| computing: API, links and other threads | 6% | 6% | 7% |
| sending and receiving: the tunnel | 17% | 18% | 18% |
| the rest of the kernel | 11% | 15% | 13% |
| waiting: stolen by other tenants | 10% | 16% | 9% |
| waiting: idle, for the disk | 2% | 1% | 2% |
| waiting: idle, for packets or peers | 28% | 7% | 23% |
| **Meanwhile** | | | |
| share of the uplink in use | 49% | 51% | 82% |
| packets a second, in and out | 31,000 | 59,000 | 42,000 |
| share of the time in which a sync was under way | 38% | 51% | 45% |

So a wave takes 1.5 times its limit with all up, twice at 300,000 with 8 frozen, and 2.6 times at the target. Outcomes take three to six times theirs.
The last machine is at most 0.5 s behind the 90%, except among readers, where the last were in distant regions.

**Why the last were last,** and what stands in the way:

- **With all up, it is the uplink, unevenly shared.** Clients drift away from slow machines, so validators had from 4,700 to 21,400. Those with over 19,000 sent at about their limit, and their clients waited 1.6 to 1.8 s on average, against 0.6 s at the emptiest.
- **At 300,000 it is the fault, and the wait to detect it.** A frozen validator's clients waited 4.3 s on average, and the others 1.5 s. A client gives its own validator 3 s, during which the survivors are partly idle. A shorter wait is what started the storm.
- **At 400,000 the machines are busy with handshakes again.** The 161,000 clients that lost their validator needed one each, and the crowd made 1.1 million calls. A survivor accepted 4,100 a second, where 900 would have done over that time.
  Of those clients 18% had no receipt by the cutoff, and of the rest 1%. So the next thing to cut is the calls that a client makes while its first new one is still queued.

## With one call at a time, at `177a8b6c`

These machines were the older kind again (EPYC family 25, model 17), so the table before does not compare. The last column is the control, which ran on the same machines with the same traffic.
[The trial's page](crowd-benchmark.md#the-last-runs-at-177a8b6c) has every run. All were audited. Only the control broke a promise, with wrong results. The seed is 212 in the first column, and 211 in the rest.
The columns with 8 frozen are the epoch of the freeze.

| | 250,000, 8 frozen | 400,000, all connecting | 400,000, all up and connected | 400,000, 8 frozen | the same with `428e5a6f` |
|---|---|---|---|---|---|
| counted | 99.98% | 99.26% | all | 95.45% | 74.41% |
| the wave began, into its epoch | 4.9 | 4.5 | 3.9 | 3.9 | 3.9 |
| **From the wave's first vote** | | | | | |
| the limit | 3.2 | 3.6 | 3.2 | 4.5 | 4.5 |
| connecting: 95% of the epoch's calls were made | 6.4, 6.4, 6.4 | 6.8, 7.0, 7.3 | hardly any were | 7.4, 7.4, 7.4 | 7.4, 7.4, 7.4 |
| receipts: 97% of a machine's requests had one | 7.0, 7.1, 7.4 | 7.8, 8.2, 8.8 | 5.2, 5.3, 5.3 | never | never |
| **From the cutoff** | | | | | |
| the limit for outcomes | 1.4 | 1.1 | 1.1 | 1.7 | 1.7 |
| the batch was final | 1.7, 1.8, 2.0 | 1.5, 1.7, 2.3 | 0.7, 0.9, 0.9 | 1.8, 2.0, 2.1 | 2.2, 2.4, 2.6 |
| its statement was signed | 2.1, 2.1, 2.1 | 1.9, 2.2, 2.9 | 0.8, 1.0, 1.0 | 2.2, 2.2, 2.3 | not measured |
| the log anchored it | 1.7 | 1.6 | 0.8 | 1.9 | 3.0 |
| a reader had it | 2.3, 2.6, 2.8 | 3.1, 3.8, 4.5 | 1.8, 2.1, 2.4 | 3.1, 3.3, 3.4 | 4.5, 4.7, 5.0 |
| outcomes: 99% of a machine's were verified | 2.8, 2.8, 2.9 | 6.1, 6.3, 6.5 | 1.9, 2.0, 2.1 | 5.2, 5.6, 6.2 | 18.3, 19.0, 19.1 |
| **One request: typical, and slowest 1%** | | | | | |
| receipt | 2.0, 7.0 | 2.8, 7.3 | 2.0, 3.9 | 3.8, none came | 3.9, none came |
| of that, inside the validator (mean) | 1.1 | 0.6 | 1.3 | 1.9 | 1.2 |
| outcome | 2.5, 2.8 | 4.2, 6.1 | 1.4, 2.0 | 3.0, 5.2 | 4.6, 18.2 |
| calls that a client began | 1.1 | 2.5 | 0.0 | 2.6 | 3.5 |
| **A validator's four cores, until 90% had receipts or the cutoff came** | | | | | |
| computing: gateways | 21% | 26% | 17% | 24% | 25% |
| computing: driver | 5% | 4% | 5% | 5% | 5% |
| computing: workers | 6% | 9% | 13% | 8% | 7% |
| computing: API, links and other threads | 5% | 6% | 7% | 6% | 6% |
| sending and receiving: the tunnel | 17% | 18% | 17% | 18% | 19% |
| the rest of the kernel | 12% | 12% | 11% | 14% | 14% |
| waiting: stolen by other tenants | 9% | 16% | 13% | 16% | 15% |
| waiting: idle, for the disk | 1% | 1% | 1% | 0% | 1% |
| waiting: idle, for packets or peers | 24% | 7% | 16% | 9% | 9% |
| **Meanwhile** | | | | | |
| share of the uplink in use | 45% | 49% | 68% | 51% | 45% |
| packets a second, in and out | 31,000 | 50,000 | 39,000 | 51,000 | 57,000 |
| share of the time in which a sync was under way | 19% | 51% | 29% | 30% | 38% |

With all up, a connected crowd's wave takes 1.6 times its limit, and its outcomes 1.8 times theirs. With 8 frozen, 250,000 take 2.2 and 2.0 times.

### Against the aims

| | the aim | `428e5a6f` | now |
|---|---|---|---|
| the largest crowd whose worst epoch counts 99.9%, with 8 frozen | 400,000 | under 250,000, of which it counted 97.4% | **250,000** on three seeds. 300,000 held on one of three |
| at 400,000, until 97% have receipts | 9 s | never. At 300,000, 10.2 s | **never.** At 300,000, 7.5 to 8.3 s |
| until 99% have outcomes, with 8 frozen | 3.4 s | 18.2 s. At 300,000, 8.3 | 3.3, **5.2** and **12.8** s. At 300,000, 2.8 to 3.5 |
| the same with none down, once connected | 2.2 s | 3.7 s | 1.8 to 2.0 s, and **2.7** in one epoch of four |
| calls for each displaced client | 1.5 | 6.0 and 6.7, at 250,000 and 300,000 | **2.1 to 3.9** up to 300,000, and **5.3 to 9.6** at 400,000 |
| calls for each client and epoch without a quorum | 1 | 16.9 and 11.7, after 8.8 | 1.05 and 1.08, after **2.7** in the epoch of the loss |
| counted in the first full epoch after a bare quorum returns | 99% | 0.6%, and 26% in the next | **96.5%,** and **84.8%** in the next |

### Why the last were last, and what stands in the way

- **At 400,000 it is the processors.** While the displaced connect, the 17 survivors serve 45,000 to 60,000 clients a second, and are 9% idle. So the wave needs over 8 s, and one that begins 3.9 s into its epoch has 8.1.
  The validator and its gateways get 43% of a machine. The tunnel, the rest of the kernel and other tenants take 48%. The limit counts four whole cores, and by that count the uplink should fill first. It is half full.
  No rule for calls cures this: without the round's end, the same epoch counted 94.5%. It takes faster machines, or fewer packets and handshakes for each client. The profile is flat, and in a cold wave its largest entry is the key exchange, at 2.9%.
- **The displaced are last.** They learn of the freeze after 1.5 s or more, and seven of their 24 choices are frozen too. At 250,000 their typical wait was 4.1 s, and the others' 1.0 to 2.7.
  They were 94% of those with no receipt at the cutoff, and 96% at 400,000.
- **From 300,000 down it is the round's end,** when whoever has waited 6 s calls f + 1 validators, and the last call, a second before the cutoff. At 250,000 the crowd made under 55,000 calls a second, and then 290,000 at the last call.
  That is also what keeps the calls above their aim. [Without it](crowd-benchmark.md#what-the-switches-gain), 300,000 counted 99.996% or more in three runs of one seed, with 1.7 to 1.8 calls. It stays because it is what bounds a liar's hold.
- **After an outage, it is the refusals and then the last call.** In the first full epoch, gateways refused 3.5 million submissions as `busy`, and were still delivering old outcomes. Its wave got under 10,000 receipts a second for 3 s.
  So many were waiting at the last call that it brought 2.1 million calls a second. The tunnels then stayed at 80,000 to 90,000 packets a second through the next epoch, in which the other 8 also began to catch up. We did not measure those two apart.
- **Outcomes are late when the next wave overtakes them.** A statement is signed about 2 s after the cutoff with 8 frozen, and its outcomes leave within 1.5 s. We take that to be why one run took 12.8 s: it had lost 15% of that epoch's votes, and its next wave began 1.1 s after the cutoff.
- **With all up, it is the slower machines in a cold wave, and then uneven shares.** Three that lost 29 to 43% of their time to other tenants gave about 30,000 receipts, where the typical one gave 49,000.
  Clients that had left them stayed away, so validators then had from 10,300 to 21,900 clients. At a connected crest the uplinks ran at 80%, and their bursts lost 15% of the peers' packets.
