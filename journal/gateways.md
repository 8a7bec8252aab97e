# Gateways

Replays, reads and waits have since been redesigned: see [a gateway's limits](gateway-limits.md).

## The problem

A process may open 20,000 files on the machines that we measure on. With 400,000 lone clients and 8 of 25 validators down, each survivor has 23,500 connections.
A proxy such as nginx holds connections, but passes on every request singly, and makes all clients look like one to the validator. An operator also had no way to keep its validator's API private.

## What we chose

A gateway is `http`'s server with `api`'s routes for submissions, over an `Intake` that asks a validator. The client's merging became a general `Gatherer`, which now also merges reads and outcomes.

### The validator knows nothing of gateways

A validator is fair to addresses and connections, and a gateway is one address.

| option | why not |
|---|---|
| The gateway names each client's address in a header | The validator must then trust it, and needs a list of trusted addresses. Merged requests have no one address. |
| The validator exempts listed addresses from its limits | A broken gateway could then stop it. |
| **The gateway applies the same limits itself, and sends only what earns credit** | Chosen. It needs no setting and no code at the validator. |

A validator gives a connection credit for each new vote, and takes it away for each wasted one. So the gateway has one connection for votes that it has proved new, and another for the rest.
It never cancels a request on either, since a cancelled one counts as waste, and any client could cause that by hanging up.

### When a gateway may say `bad_signature`

A client believes a refusal from f + 1 validators, and their gateways could all have the same stale registry. A validator also takes a repeat under a key that has since been replaced.
So a gateway refuses a signature only if the submitter has only ever had one key, and it has seen the header that fixes the registry of the epoch in question. It leaves every other refusal to the validator.

### Replays

Keeping every receipt for its replays would take about 25 MB an epoch for 16,000 clients, nearly all of it never used. So the first repeat goes to the validator, and its receipt is kept.

### Reads

Passing a reply on piece by piece was the first plan. But HTTP/2 replies share a window, so three slow readers would stall everyone. With a connection for each stream, a slow reader would hold 2 MB that nobody is charged for.
So replies are read whole, and a stream is made at the gateway from reads of single batches.

A request that joined one already under way could be told of an older batch than the validator would name. So equal reads join the *next* request, which costs at most 20 ms.

### No light start

A gateway loads every key, since it checks signatures. Fetching keys as clients come would make 16,000 requests in the first wave, when the validator can least afford them.
Checking none would put every forgery on the connection that all clients need.

### Outcomes

Requests for a statement gather for up to a second while its epoch lasts, and then share one multiproof of up to 512 submitters. If that has too many rows, the request is halved.
In one run on separate machines, a gateway's first 1,929 such requests became 10, and its first 2,070 requests for receipts became 264.
Older clients' requests for `/v1/outcomes` merge too, by 64 claims: 879 became 45.

### The uplink and handshakes

A validator paces readers and handshakes by its peers' round trips and its own backlog, and a gateway has neither. So it reads both from the headers of the validator's `/livez`, ten times a second.
It cannot see its own lack of processor time, which is what mattered most: see below.

## Measurements

These were on a 32-core machine whose load average, from other work, was 130 to 300. Each is a single run, and none broke a promise.

**The cost.** `bench --workload crowd --tls --spread --validators 4 --scale 0.12 --epochs 3 --uplink-mbit 200`, with and without gateways at the same time. Only in the last epoch was the load on time in both.

| last epoch | receipt p99, ms | cores, all validators and gateways |
|---|---|---|
| no gateways | 92 | 0.42 |
| `--gateways 2` | 101 | 0.59 |

So gateways add connections, and do not save processor time. In the first two epochs the load ran seconds late in both runs, and the one with gateways did worse: 62% counted against 81% in the first.
The memory of one validator with its gateways rose from 126 to 207 MB. In a gateway's profile the kernel took 24%, TLS's arithmetic 12%, `h2` 11%, checking votes 5% and the gateway's own code 2%.
Checking many clients' signatures in one batch could save only part of that 5%, for another wait, so we did not build it.

**Readers.** Forty clients downloaded the genesis through one validator's gateways without pause, and filled its 200 Mbit/s. The receipt p99 was 77 ms in the epoch before, and then 173 and 109.
An earlier, unoptimised build without pacing had 203, and then 216 and 138. So these runs do not show that pacing gains anything. The queue dropped no packet in either.

## What we missed

The target was 99.99% counted and a receipt p99 of 2 s, with `--validators 7 --scale 2.8 --gateways 2`. In our one run of that, the machine was shared, the load ran up to 150 s late, and 6% got a receipt.
That measures the machine, so the figure is unknown. We did not run it with two validators failing.

[On separate machines](field.md), 400,000 clients collapsed with two gateways for each validator, and also with none. Handshakes filled the processors, while the validator's backlog seems to have stayed near zero, so nothing paced them.
A gateway makes that dearer, since it cannot prove the validator's key in TLS and must send the whole chain. A key that the validator vouches for, and a measure of the gateway's own backlog, are the next things to try.

A validator answers a request only when it has answered all of it. So one vote that waits for another validator's lane also holds up those merged with it. We did not measure how often that happens.

## A test that was wrong

The test of a lying gateway failed once with `RivalBatches`. The audit reads batches at each validator's URL, and had not been told that a liar answered at one. The header that it reported had no quorum's signatures.
The test now tells it, and itself checks that the validator behind the liar has every anchored batch.
