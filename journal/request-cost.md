# What a request costs at both ends of HTTP

**The problem.** The load took 130 to 150 µs a request, which was more than the API, and it ran too late to trust at every crest
([load-generator.md](load-generator.md#waves)). It goes through the real client library, so a fleet paid the same.

## The profile

We ran `perf` on a release build of `3a4b3a5`, with `wave --scale 2` against four validators. Other work kept the machine busy, so
clients asked 1.7 validators a request.

| share of the load's time | where |
|---|---|
| 29% | `hyper`'s and `h2`'s tasks, of which 13 points were in `writev` |
| 7% | `hyper`'s task that hands requests to `h2` |
| 29% | the request's own task: failover, copies, decoding and verifying |
| 16% | the allocator giving pages back, and faulting them in again |
| 4% each | signing, and planning with recording |

We had expected verification to lead. But SHA-256 took 2%, a parcel's signatures were already checked once, and there is no JSON on this path.
No function had 5%. The process held 1.2 GB, and we think that most of the time goes to cache misses: a request passes through the runtime's
queue several times, with thousands of others in between.

Reading `hyper` showed something worse than cost. After queueing a request's headers, it waits until the connection's task has opened the stream, and only then
queues the body or takes the next request. So a connection sends one request for each pass through the runtime's queue, and the headers leave before the body.
That probably explains why joining the writes had gained nothing.

## The client and the load

Each figure is the load's processor time for one epoch of `wave` that lasts 6 s, in three runs. That is about 41,600 requests, with a crest of 48,000 a second,
and includes the process's start. The load had eight cores of a quiet 32-core AMD EPYC, and four validators had the rest. These were release builds without LTO,
which took turns on one mesh in a random order.

| each change is added to those above | lone clients, s | `--fleets 0.75 --spread`, s | most memory in the first runs, MB |
|---|---|---|---|
| before (`4c55db8`) | 5.10, 4.84, 8.24 | 4.15, 3.71, 4.52 | 191; 172 |
| `h2` in place of `hyper` (`249cb82`) | 3.86, 4.15, 6.91 | 3.67, 3.82, 4.10 | 142; 141 |
| no `join_all` for one request, and one look-up of a reply's parcel (`78969f0`) | 4.08, 4.11, 6.88 | 3.40, 3.49, 3.95 | 147; 123 |
| collectors run on the senders' own threads (`fe91ded`) | 3.97, 4.18, 7.67 | 2.81, 2.89, 3.46 | 122; 115 |
| the allocator keeps its pages (not kept) | 3.94, 4.16, 5.11 | 3.05, 3.20, 3.36 | 163; 154 |

- So a request fell from about 120 µs to 98 for lone clients, and from 100 to 70 with fleets. In the third lone run the machine's host was short of processors.
- The fourth row also gave each collector one memory of the validators, in place of one for each key. The client of that time then asked 1.1 validators a request, up from 1.0,
  and may have merged more. The two effects were not measured apart.
- **On a quiet machine no build ran too late,** not even the first: the p99 was 3 to 7 ms with fleets, and 7 to 34 without (68 in the starved run). So much of the
  lateness that we had seen came from a full machine, and from clients that asked nine validators once receipts were slow.
- Every submission got a receipt. Each audit reported `never_sent` and nothing else, since it also reads the neighbouring epochs, which held the other builds' loads.
- Keeping pages (`_RJEM_MALLOC_CONF=dirty_decay_ms:-1`) saved about a tenth on a starved machine, where taking pages back interrupts every thread, and nothing on a quiet one. One epoch is
  too short to show pages being used again. Setting it from inside takes `unsafe` code or a second `exec`, so it is left to whoever starts the load.
- Each shard now passes over the other shards' rows before it hashes them (`756367c`). That gain was not measured.

`h2` leaves pings to its caller, so `connection.rs` grew by about 120 lines. A review found that a server which lets no stream begin makes `h2` keep every cancelled request.
So a connection is now given up once 2,048 of its requests have had no reply.

**The roofline is far off.** By estimate, a lone request needs about 30 µs: two system calls with TCP, three Merkle paths and a signature. A merged one needs about 10. What is left is spread
thin. A request's future takes 2.2 kB, its try 1.4 kB and each item 400 bytes, and each submission is copied six times. A fleet could avoid most of that only by
running one failover for many callers, which [merging.md](merging.md) decided against.

## The server

In the same profile, the API's threads spent 19% of their time in writes, 19% in the rest of `h2`, 17% in the handler, 11% in `axum`'s layers and 9% in reading the body and charging for memory.
We first left that alone. Then a tenfold wave of lone clients filled the validators in [the field](field.md), and two things changed.

- **A connection's requests run in its own task, and their replies share a write** (`7fca6a5`). `h2` flushes after every reply, so each had cost a system call and a packet.
  The count of unstarted requests went, since a connection now starts its own. Joining helps only connections that carry many requests, as those of the load, a gateway or a proxy do.
- **A submission passes through none of the router's layers** (`d8b63e1`), where it passed three. Its headers are not copied, and a refused request looks up its counters once, and not for each item.

Release builds took turns on a quiet 32-core EPYC, for two epochs of `wave --spread` with world round trips. The API's time is that of its threads, divided by the requests that got receipts.
Segments are all of TCP's on the machine, in both directions and on both sides of any relay.

| | | before | after |
|---|---|---|---|
| 4 validators, lone clients, 3 submissions a request | the API's µs a request | 76.5, 80.9, 86.4 | 54.9, 60.9, 64.8 |
| | segments a request | 4.7, 4.8, 4.7 | 3.8, 3.8, 3.8 |
| | receipt p99, ms | 355, 345, 340 | 331, 334, 366 |
| 7 validators, scale 2, fleets, 8.7 a request | the API's µs a request | 130, 132, 143 | 110, 119, 124 |
| | segments a request | 5.8, 5.8, 5.8 | 4.5, 4.5, 4.5 |
| | receipt p99, ms | 477, 480, 487 | 487, 475, 548 |

The host was short of processors in the last run after. **The two changes were not timed apart,** and neither was a copy or a refusal. A lone request still costs four times the 14 µs of bare HTTP/2.
No function has more than a few percent of that.

We did not build a socket that yields once before it flushes. The runtime comes back after some tens of tasks, and one parcel wakes hundreds.

**Newcomers were closed while they waited.** A new connection was charged about 100 kB until its first receipt, so only 1,400 fitted the budget ([tls.md](tls.md)). Two things changed (`2dc3d44`):

- A connection counts as a submitter's once a submission of its is packed, which is when the [ration](wasted-work.md) is repaid. That is a round trip to a quorum sooner.
- A body is no longer charged 64 times over, as compressed headers are. So a connection whose submissions have yet to be checked takes about 45 kB by our count, and some 3,000 of those fit.

We then sent a wave of 14,000 lone clients to one validator of 25, with world round trips, on the quiet machine. Each client had a new plain connection and waited for its outcomes, for two epochs.
That validator was pinned to four cores, but our script missed it in the runs marked \*.

| | receipt p99, ms | asks a request | outcome p99, ms | most memory, MB |
|---|---|---|---|---|
| without the two changes | 1,025 in one run. In the other two (one \*), clients failed over until the load ran out of sockets | 1.29 | 1,506 | 375 |
| with them | 423, 406\*, 485 | 1.00 | 2,230, 2,048\*, 1,901 | 554 |

Every run that finished counted every vote, and missed no outcome. Outcomes and memory look worse because the one validator now keeps all 14,000 clients. The first epoch's p99 was 414 to 491 ms,
and the second's 233. The two changes were not timed apart, nor with TLS. Connections whose requests stand in the waiting room are still unchecked, so an overload can still close some.

**Cancellations.** By default `h2` closes a connection when 21 requests are cancelled before the server has started them, as callers that share one may do together. We allow 1,024.
The connection is read in turns of 4 kB, so a flood of them waits in its own socket like any other.

## Sockets under `await_outcomes`

`bench` allowed five connections for each submitter. A key that sends every 400 ms soon holds many more, and 400 such keys of 1,200 ran a process out of its 20,000 sockets,
whether or not they passed their quota. `bench` now reads the trace first, and allows such a key two connections to every validator (`ff29d25`).
The trace whose keys pass their quota then ran to its end, though up to 334 ms late on a busy machine.
