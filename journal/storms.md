# A server in a storm of calls

## The problem

[In the field](crowd-benchmark.md#a-second-trial-in-the-field), a validator finished thousands of handshakes a second, and few led to a receipt. It also evicted live clients, who called again.
A server's receipts should not fall as calls rise, whatever its clients do.

## A storm on one machine

The example `storm` sends a wave of 2 s to validator 0 of four, in each epoch. Each caller has one connection, from one of 40 addresses, and a round trip of 150 ms for its handshake. It hangs up and calls again whenever a receipt takes 2 s, until the cutoff 9 s later.
The network came from `tidemark layout --tls --open-projects --scale 0.5`, with `threads = 4`. We made validator 0 short of one thing at a time:

| set-up | how |
|---|---|
| starved | one core, shared with two busy loops |
| two cores | `taskset` |
| full | 8,000 open files, which leaves 6,976 places |
| few packets | `tc` lets 14,000 a second pass each way, and drops the rest |

**These were development builds, on 32 cores whose load average was 70 to 250.** Each figure is one run, and equal runs differed by a factor of two or more when starved. Only the large differences mean anything.

## The order of handshakes

[A short queue](short-queue.md) has since replaced the rule that we kept here.

Callers queued in order, for up to 5 s. Once the queue was longer than their patience, the server reached each one just as it hung up.

| 16,000 callers, starved | receipts in the first epoch of each run | in the second |
|---|---|---|
| before | 2,172; 5,334; 4,863; 10,071 | 10,398; 7,554; 11,319; all |
| newest first, and after the work that waits for the threads | 9,990; 12,342; 8,858; 3,200; 8,627; 11,055 | all, in the four runs that had one |
| the oldest that has waited under 1 s, or else the newest | 6,879; 5,065; 10,588 | 10,111; 15,348; all |
| **in order, but newest first while any has waited 1 s** (kept) | 8,752; 8,686 | all; all |

Newest first has a cost, which we saw only after we had chosen it. In a rush that the server can clear, it leaves the first callers waiting to the end.

| 16,000 callers, two cores | receipt p50, p99, ms | calls |
|---|---|---|
| before | 1,166, 1,609 | 16,000 |
| newest first | 463, 2,433; 469, 2,426 | 17,054; 20,035 |
| the oldest that has waited under 1 s | 788, 994 | 16,001 |
| the rule that we kept, when the machine was quieter | 431, 564 | 16,000 |

The third rule is in "Serve callers in order until they have waited a second". With 0.75 and 1.2 s, its first epochs gave 11,832 and 8,485 when starved. But in a lasting storm it makes every handshake a second late.
The rule that we kept is the second in a storm, and the old one in a rush. A rush that queues for just over a second still pays the cost of newest first.

The old pacing yielded to the tasks on its own thread. But a receipt wakes its task through the runtime's common queue, where tasks also go when a thread has too many. Handshakes now slow to the newcomers' share while that queue holds any.
This reads a length and not a delay, and so needs no threshold. It was not measured apart from the order. A caller that hangs up now also frees its socket at once, and not at its turn.

### Receipts can still fall as calls rise

With a third busy loop, the old and the new program ran side by side four times:

| | receipts in the first epoch | in the second |
|---|---|---|
| before | 3,188; 3,150; 2,983; 4,861 | 8,851; 9,888; 8,794; 15,246 |
| after | 3,970; 6,218; 7,011; 3,617 | 7,210; 15,695; 14,934; 7,043 |

So two runs were far better, and two were worse. In those two, calls came faster than the server could even accept them, at about 7,000 a second on a quarter of a core.
The kernel's queue is then always full and goes in order, and after 5 s the server closes all that it accepts.

*Wrong guess:* that this closing was the cause, since nobody had waited that long. Bounding each wait by the time that the queue takes to turn over ended it, and three runs gave 3,339 to 3,764 receipts, and then 6,779 to 7,535.
That trial is the commit "Try bounding the wait to be accepted by the queue's turnover".
We think that a wait behind 4,096 others uses up a caller's patience anyway. A short queue in the kernel, or accepting before all else, is the next thing to try for that case.

### What did not help

The field's machines seemed short of packets, so we tried to shed calls earlier. Both ways are in "Try a window of unfinished handshakes, and a short queue in the kernel".

| 16,000 callers, few packets | receipts in the first epoch |
|---|---|
| before | 12,722; 11,832 |
| newest first | 12,390 |
| and at most 1,024 unfinished handshakes, beyond the newcomers' share | 11,487 |
| at most 256 | 10,418 |
| at most 512, and the kernel drops calls once 256 wait | 11,052 |

What fills is the way in, and nothing that a server does keeps a call off that. Only clients can. The short queue gave 14,003 against 12,342 when starved, which is within the noise.

We ask for a listen backlog of 16,384, and Linux gives `net.core.somaxconn`, which is 4,096 here. We left that, since the server usually empties it into its own queue, where it can choose.

## A full server

Three things made evictions feed themselves.

1. **A new caller outranked an idle voter** for 0.5 s. Now it ranks below, except for the newest few, so that voters cannot lock newcomers out.
2. **The largest address lost everything,** down to connections that awaited a receipt, before any other lost an unused one. In the field each of 40 addresses had hundreds. Addresses are now cut down to one level, and a voter counts as an eighth.
3. **The voter that had been idle longest went first.** That is the one about to vote, so it called again and evicted the next. Now the last to have voted goes first.

| 8,000 callers and 6,976 places | calls in epoch 1, 2, 3 | evicted | of those, awaiting a reply |
|---|---|---|---|
| before | 8,004, 3,707, 3,164 | 7,957 | 72 |
| only the new order of handshakes | 8,006, 3,646, 3,389 | 8,066 | 74 |
| and the new order of eviction | 8,949, 1,259, 1,254 | 4,578 | 198 |

The least possible is 1,024 calls in an epoch. The cost is in the first epoch, where more honest newcomers were under way than the sixteenth that is kept for them, and its p99 went from 0.5 s to 1.1.
The three changes were not measured apart. These callers do not wait for outcomes. A crowd that does, and outnumbers the places, must still lose some of those waits.

*Wrong guess:* counting an address's voters and its other connections apart. Behind one address, voters then went before unused connections.

A submitter's connection now counts as unused after 30 s without a new vote, where it was 60. So squatting takes twice as many genuine votes.

The anchor log has the same rules, so a crowd's calls and idle connections go before a reader's open stream. Its validators [later got passes](bugs/bounds/storm-shuts-the-anchor-log.md).

## The packets of a handshake

The API's profile is flat. X25519 has 7%, Ed25519 under 2%, and no other function over 1.3%. A third or more is the kernel, so we counted packets, with the real client in `bench --workload crowd --tls --validators 4 --scale 0.01`.
These are the means for a connection's first second, which holds its handshake and its first receipt. The commits between these rows also changed when the client asks for its outcome.

| | packets in, out | bytes in, out |
|---|---|---|
| before | 10.9, 8.2 | 2,760, 2,807 |
| no post-quantum exchange in a hello to a known key | 11.0, 9.3 | 1,989, 1,954 |
| the server acknowledges a hello by its reply | 10.9, 8.2 | 1,979, 1,905 |
| no second hello for P-384; the handshake ends in the request's packet | 7.3, 5.5 | 1,424, 1,592 |
| the client acknowledges by its reply too | **6.4, 5.5** | **1,375, 1,582** |

- *Wrong guess:* [that listing X25519 first](serving.md#a-small-certificate) made both ends choose it. The library ranks the exchanges by itself, so every hello had taken two packets.
- *A second:* that leaving the post-quantum one out was enough. The server then asked every client to begin again with P-384, which cost a round trip. Our test measured only the hello, and a trace of packets showed it.
  The server did the same to any other client that lists P-384 and nothing post-quantum. It now offers P-384 only to one that has neither X25519 nor P-256.
- No session tickets are sent. A close still takes up to seven packets, which we left, since a client now seldom closes.
- We left the three looks at a new socket and its two options, whose system calls do not show in the profile.
- Node's `fetch` hangs up after 4 s unless a reply says `Keep-Alive`, so such a client shook hands in every epoch. Replies in HTTP/1.1 now say it.

## Gateways

A gateway's half of a handshake was 2,066 bytes in two packets, where a validator's is 335. Checking the chain also made the benchmark's clients up to 1.5 s late in their first epoch.

| a way to spare the chain | why not, or why |
|---|---|
| give the gateway the validator's key | It could then vote. |
| vouch for whoever asks on loopback | A proxy on that machine passes on anyone's request, and whoever has a voucher can refuse in the validator's name. |
| a command that writes a voucher to a file | Someone must renew it, so it would have to last for months. |
| **the validator lists its gateways' keys, and they fetch vouchers** (kept) | A voucher is no secret, and can be short-lived. It gives no more than the TLS key that a gateway holds already. |

That half is now 427 bytes, and a new client's first second takes 5.6 packets and 1,687 bytes out, where it took 6.7 and 3,303.
In one run each of `bench --validators 4 --scale 0.3 --gateways 2`, the first epoch's receipt p99 went from 3,683 ms to 265. Most of that is the benchmark's own clients, which no longer ran late.

**Gateways are still dearer than a direct connection.** On two cores, for 16,000 callers and two epochs, a validator alone took 8.7 s of processor time, and with two gateways 10.4. Under `bench --scale 0.4`, which leaves threads idle between requests, it was 0.87 cores against 1.35.
Both were before vouchers. The difference is spread thin: switching threads, a second HTTP/2 hop, copies, and 5% for checking signatures. We found nothing large to cut, and did not run `--validators 7 --scale 2.8`, for which the machine was too full.

A gateway's threads had the priority of those that vote, and more than the validator's API. They now give way as far as that API does, by a niceness of 2. This rests on reasoning: with 8 down, every receipt in the mesh waits for the slowest validator.
We first tried 5, which two pairs of runs on one core could not tell from none. Two fault tests then failed, on a machine with a load average of 190 where they had no priority. A like benchmark failed there with or without it, so that proves little, but a gateway may well have such neighbours.

We did not slow handshakes whenever receipts are slow. The cause may be another machine, and the clients of a failed validator would then wait beside idle processors.
