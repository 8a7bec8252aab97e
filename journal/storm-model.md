# A model of storms that agrees with the field

## The problem

[The first model](one-handshake.md#the-model) gave 0.42 calls a client where [the field](where-the-time-goes.md) gave 2.8, and the client's rule was tuned on it.
Its machines were alike, and it had no uplink, no peers and none of the server's own rules.

## What it has now

`crates/client/src/failover/tests/storms/` plays 5,000 clients in paused time, each of which stands for its share of the crowd. Five epochs take about two seconds.

**These are the real code:** the client's failover, the order and pace of handshakes (`Callers`), the window, and the rule that admits a vote.

| the rest is modelled | its figure | from |
|---|---|---|
| processors, after other tenants and the tunnel | 2.5 cores on the newer machines, 2.0 on the older, and later 1.7 | fitted, near the shares in [the tables](where-the-time-goes.md) |
| uneven machines | four of 25 at 0.6 to 0.8 of that, the rest at 0.9 to 1.2 | the time that they lost to other tenants |
| the tunnel | 54,000 or 46,000 packets a second each way. It drops those that would wait over 0.6 s. | fitted |
| processor time | 10 µs a packet, 50 an accept, 200 a handshake, 130 a request, 100 a reply, and 7 at every peer for a vote | the same tables, divided by their counts |
| packets | 5 in and 3 out for a handshake, and 7 for a close | [the captures](client-packets.md) |
| the uplink | 200 Mbit/s. A vote takes 135 bytes to each peer, a receipt 2 kB and an outcome 950 bytes. | [the limit](where-the-time-goes.md#the-limit) |
| receipts | A parcel and its acks cross every peer's queues, so with 8 down the slowest machine delays everyone. | |
| places | 37,952, with eviction | two gateways |
| a frozen validator | Its kernel takes calls until its queue is full. The 8 busiest freeze at the crest. | |
| waves, regions, round trips and 0.5% loss | as under `crowd` | |

## Against the field, with the old rules

The model's ranges are over four seeds. It had the client of `428e5a6f` and that server's order of handshakes. The field's are single runs, or [those of four seeds](crowd-benchmark.md#a-fourth-trial-at-3da8b220).

| | counted: field | model | calls a client: field | model | 97% have receipts, s: field | model |
|---|---|---|---|---|---|---|
| **Newer machines** | | | | | | |
| 300,000, cold | all | all | 1.1 | 1.1 | | 4.8 to 5.2 |
| 300,000, 8 frozen | 99.998% or more | all | 0.6 to 1.2 | 0.5 | 7.0 | 6.6 to 6.8 |
| 350,000, 8 frozen in a late wave | 99.4% | 99.98% or more | 1.9 | 0.8 to 1.2 | | 6.3 to 6.9 |
| 400,000, cold | all | all | 1.4 and 3.2 | 1.7 to 2.0 | | 6.4 to 6.7 |
| 400,000, connected | all | all | 0.02 | 0.00 | 4.5 | 4.4 to 5.1 |
| 400,000, 8 frozen | 97.5% | 95% to all | 2.8 | 1.4 to 2.5 | 11.5 | 8.2 to never |
| the epoch after | 99.8% | 92% to all | 1.7 | 1.6 to 3.5 | | |
| **Older machines** | | | | | | |
| 300,000, 8 frozen | 96.95% | all | 2.3 | 0.6 to 0.8 | | 6.7 to 7.7 |
| 400,000, cold, from 4.5 s | 68% | 75 to 80% | 4.8 | 4.3 to 4.6 | never | never |
| its second epoch | 94% | 97% to all | 4.1 | 2.2 to 3.8 | 12.0 | 9.6 to 12.1 |
| its third, with 8 frozen | 73% | 72 to 78% | 3.7 | 3.0 | never | never |
| its fourth | 84% | 42 to 63% | 4.0 | 4.7 to 5.3 | 14.0 | never |
| 300,000, three epochs of outage | | | 13.7, 12.5, 10.5 | 12.4, 14, 11 | | |
| the four epochs from the return | none, 27%, 63%, 98.5% | none, 4%, 9 to 36%, 68 to 99% | | | | |

So it finds the edge to within about 50,000 clients. **It is too kind in the epoch of a freeze, and too harsh once a crowd has collapsed.**
The constants were fitted to these same runs. The older machines' run of 300,000 had other traffic, whose waves we did not copy.

**Which calls are they?** The model counts those that a client begins together with another, which is what a round's end does. With 8 frozen they were 3% of the calls at 300,000, and 26 to 41% at 400,000.
Two epochs later they were two thirds. So the steps of 700 ms begin a storm, and the round's end keeps it going.

### Wrong guesses

- **That the tunnel queues without limit.** Such a model never recovered from an outage, and the field did. A later run showed loss once the tunnel's thread was full, and queues of 1.2 s at most.
- **That TCP's needless repeats feed the storm.** With them, the epoch after a freeze of 400,000 counted 20%, and without them 45%, on machines that were a little too slow. The field repeats 1 to 5% of its segments. We took them out.
- **That packets are what fills.** The processors of the slowest survivors do. A survivor of 400,000 has 14 s of work, for 1.5 to 3 cores.

## What it says of the new rules

These are 400,000 clients on the newer machines, with [one call at a time](one-call.md) and [a short queue of callers](short-queue.md). Each figure is the mean of six seeds, whose waves in the epoch of the freeze begin at 1.4, 3.0 and 4.5 s.
The heavy epoch is the fifth. Near the edge a mean is mostly one or two bad seeds, so differences under a factor of two mean little.

| votes not counted | in the freeze | in the heavy epoch | 97% have receipts, in the freeze |
|---|---|---|---|
| the old rules | 4.0% | 7.3% | 9.7 s |
| **the new** | **0.01%** | **0.10%** | **7.6 s** |
| without the pacing of receipts | 0.84% | 0.97% | 8.3 s |
| with half the newcomers' share of handshakes | 0.00% | 0.18% | 6.9 s |
| with every freeze in a wave that begins at 5 s | 2.1% | 0.03% | 10.1 s |
| 450,000 | 2.9% | 2.2% | 10.0 s |
| on the older machines: 300,000 | none | none | 6.9 s |
| 350,000 | 0.48% | 0.03% | 8.7 s |
| 400,000 | 11.9% | 3.3% | never |

The next rows are from slightly earlier states of the model, so each has its own control.

| change | what it did |
|---|---|
| 15% more processor time | On the older machines with waves at 4.5 s, the cold epoch lost 0.15% and not 9.1%, and the freeze 1.1% and not 8.6%. **Nothing else comes near this.** |
| no calls at a round's end while a validator holds the vote | The heavy epoch lost nothing, and not 0.17%. The older machines gained little. A liar could then hold a vote for ever. |
| a mark on those calls, so that a server that is behind hangs up | Nothing. The short queue already drops most of them. |
| receipts wait for the processor too, behind requests and handshakes | The older machines lost 3.7% and 2.4%, but 97% of receipts took 13.8 s and not 9.3. The newer lost 0.10% and not none. With the long queue of callers it collapsed. |

In an outage, 300,000 clients make 1.7 calls each in its first epoch and 1.0 in later ones, and all are counted from the return. **400,000 are not:** the second epoch after it lost 23%.
Late votes then take the gateways' processors, which the window that admits them cannot see.

## Against the field, with the new rules

The first trial of the new rules had 400,000 clients on older machines, which lost 21% to other tenants and not 18%. The model had been too hopeful, so the older machines now have 1.7 cores. The tables above are of 2.0.
It also gained the hellos that a full queue drops, and which the caller's kernel repeats. These are means of four seeds, with the trial's waves.

| | cold, from 4.5 s | the second epoch | 8 frozen, from 4.4 s | the fourth |
|---|---|---|---|---|
| counted: the field | 69% | 99.98% | 78% | 93% |
| the model, beforehand | 90% | all | 86% | 99.3% |
| refitted | 70% | 99.99% | 78% | 84% |
| calls a client: the field | 4.9 | 1.0 | 3.9 | 2.8 |
| refitted | 4.9 | 0.5 | 3.7 | 2.3 |

**It was wrong about the outage.** On those machines, 300,000 clients made 3.8, 2.5 and 3.6 calls each, and the first full epoch after the return counted about 75%. The model had said 1.9, 1.2 and 1.7, and 99.97%.
In the field a refusal cost a gateway enough to fill it, and validators refused for 5 s more while old batches closed. The model has no such pause. So its test of an outage guards the client's rule, and predicts nothing.

## What it leaves out

There are no liars, no anchor log, no agreement and no ping before the cutoff. An epoch always opens at once, and no vote waits on standby. A receipt needs no more than its packets, however slow its client's machine is.
