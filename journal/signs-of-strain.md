# Signs of strain

## The problem

A [troubled epoch](troubled-epochs.md) publishes only the hashes that have a clear lead. So validators must know when an overload has cost votes, although most of those votes are never read:
they lie in sockets, in the accept queue, behind a handshake or at a gateway. But whoever can make f + 1 validators cry overload takes the small projects' results out of a sparse epoch. So a sign must be hard to fake.
[overload.md](../docs/overload.md#signs-of-strain) lists those that we chose.

## What we did not take for a sign

These were ruled out by reading the code. None was built.

| the obvious sign | how one client could give it | what we use |
|---|---|---|
| any `busy` | state a wait of 0, or send forgeries until the rate limit refuses them | a refusal that a wait of 1.5 s would not have escaped |
| the age of a socket's backlog | stop reading the replies, or pipeline behind a long poll | the time that the connection spent in our line for turns |
| that, on any voter's connection | vote once, and then flood it | a connection with receipts for 16 submitters |
| any eviction | hold memory until it is evicted itself | the eviction of a modest address, which comes only after all the greedy ones |
| any slow receipt | a liar shows a copy of the vote, and withholds its certificate | only our own queue and our own parcels |
| a slow handshake | answer slowly | the wait for our turn, or a slow end while our uplink is full |

## Starved threads cannot report

A task on the API's threads notes the time every 100 ms, and the driver looks at that note in each turn. So threads that get no time show as a note that grows old.
The task has itself woken from another thread, since such tasks go to the runtime's common queue, which waits longest in an overload. A gateway's silence counts in the same way.

That is one new timer, for the 1.5 s. The 100 ms was the gateway's poll already.

## Whom to believe about a gateway

| option | why not, or not alone |
|---|---|
| only a listed `gateway_key` | Gateways have none by default. |
| any caller from a loopback or private address | Behind nginx or a load balancer, every stranger has one. |
| a connection that carries many submitters' votes | Liars are sent a third of all votes, and can pass them on. |
| the validator polls its public URL for the signs | It reaches one gateway at a time, and none if its own address is out of its reach. |

We combined three proofs. A gateway on the validator's machine holds an abstract Unix socket, which no proxy passes on and which needs no shared folder or user. One elsewhere is found by calling the public URL, only to learn its name.
A listed key covers the rest. **A gateway with none of the three is not heard,** and says so in its log. Any process on the validator's own machine can report.

## Measured

All runs are of the test build on a machine that others kept busy, with a load average of 60 to 150 on 32 cores. So capacities are rough, and the heaviest loads ran late.

### Overloads

Validators share one core, and epochs last 12 s. The registry fits the heaviest load, so most keys are absent from the other epochs, and a troubled one withholds nearly everything.
The capacity was about 70,000 votes an epoch for 7 validators with votes signed singly on 200 connections, and 280,000 for 4 with fleets. With gateways we did not measure it, and give what the overload counted at best.

| mesh | sent | counted | validators strained | by | `results_wrong` | `results_withheld` |
|---|--:|--:|---|---|--:|--:|
| 7, singles | 30,000 | 99.9% | 0 | | 0 | 0 |
| 3 times | 211,000, twice | 45%, 39% | 7, 7 | `Full`, `Queue`, `Read`, `Stale` | 0 | 9,649, 9,649 |
| 10 times | 705,000 | 13% | 7 | the same | 0 | 10,745 |
| the epoch after | 30,000 | 21% | 7 | `Read`, `Stale` | 0 | 4,897 |
| 7, singles, gateways on a core apart (165,000) | 30,000 | 99.6% | 0 | | 0 | 0 |
| 2.5 times | 403,000, twice | 41%, 33% | 7, 7 | only their gateways | 0 | 16,800, 16,955 |
| 7 times | 1,210,000 | 11% | 7 | the same | 0 | 18,698 |
| the epoch after | 30,000 | 1.5% | 7 | the same | 0 | 3,114 |
| 4, fleets | 100,000 | 99.5% | 0 | | 0 | 0 |
| 3 times | 857,000, twice | 27%, 18% | 4, 4 | `Full`, `Queue`, `Read`, `Stale`, `Threads` | 0 | 11,370, 12,464 |
| the epoch after | 100,000 | 58% | 4 | `Read`, `Stale`, `Deposit` | 0 | 9,935 |

**With gateways the validators showed no sign of their own.** Without the gateways' reports, all those epochs would have been calm.

### Healthy runs

Each is three epochs of `tidemark bench`, with 25 validators and worldwide delays. No validator showed any sign, and `results_wrong` was 0.

| run | `results_withheld` |
|---|---|
| `quarry` at a quarter of its scale, 8 crashed | 0 of 1,487 |
| `cutoff` at a quarter | 0 of 1,490 |
| `crowd` at a twentieth, with TLS | 0 of 297 |
| `quarry` at a tenth, 8 lying | 0 of 595 |
| 4 validators with two gateways each, no delays, and 20 epochs of 500 ms | 0 of 400 |

### Junk

One address sent each of these for 7 s to a validator, and to another's gateway, beside honest votes. No sign showed, and every honest vote got its receipt.

- Forgeries, on one connection, and on 300 new ones at a time.
- 1,500 callers that were silent or stopped half way, and pipelined requests whose replies it never read.
- With a key: a flood of reads on the connection that had voted, and votes far over its allowance.
- Replays of late votes, and made-up reports from a gateway.

### Released readers

The command, Python, TypeScript, relay and contract of the last release each verified a real stopped epoch, which had one published hash and one withheld. All showed the second as no-consensus.

## Wrong guesses

- *One time stamp is enough.* A vote that is kept waiting early in an epoch is still counted, but a client that is turned away may never return. So there are two, and only the second counts throughout.
- *A wait should scale with the epoch.* With epochs of a second, an eighth is any machine's hiccup. With epochs of a minute, clients hang up first.
- *A long queue is a lack of room.* Our clients wait until the cutoff, so a crest's queue of 3 s loses nothing. Only a refusal counts as turning away.
- *What the rate limit lent beyond its refill must have been useful.* The deposit of a client that has hung up comes back too, so 90 malformed requests gave a sign. Only genuine, new votes count now. An independent test found this, and the next two.
- *A bundle of six is a greedy key's.* If every key sent one, no vote was ordinary, and a calm epoch counted 54% and signed "1 of 1" against 20. A key's first bundle is now always ordinary.
- *A validator can remember that it had gateways.* It forgot in a restart, and so called an epoch calm while all of them were down. And if they were retired it stayed strained. It now asks its own public URL in both cases.

## Open

- A validator that restarts without its gateways misses them only if the network publishes their URL as its own, and it has a `directory`.
- The crest of a real crowd on separate machines was not measured, nor a full uplink.
- Packets that are lost on their way to us show only if our peers' parcels are slowed too.
- Behind a proxy all clients have one address, so evictions are no sign there. A proxy's own overload is not seen at all.
- Clients that all state a wait under 1.5 s are merely impatient. Their overload shows only when the cutoff is what refuses them.
- Whoever holds 16 submitters' fresh votes, as a liar does, can make its connection a shared one. It must then still keep the API's threads busy for 1.5 s.
