# The packets of a lone client

## The problem

In [the field](where-the-time-goes.md) a validator passes about 40,000 packets a second each way, and that fills before its uplink does. So each packet of a client's epoch counts.

We captured `tidemark bench --workload crowd --tls --spread --validators 7 --stretch-ms 100`, with 300 to 400 clients, in a network namespace with 1,500-byte packets and no segmentation offload.
Nothing was lost or slow, so these are the least counts. A client that was already connected exchanged this in each epoch:

| | from | |
|---|---|---|
| 1 | client | the votes: headers and body together |
| 2 | validator | TCP's acknowledgement, since the receipt takes longer than that can wait |
| 3 | validator | the receipt. With 25 validators it takes two packets. |
| 4 | client | an acknowledgement |
| 5 | client | the request for the statement, 77 bytes |
| 6 | validator | an acknowledgement |
| 7 | validator | the statement |
| 8 | client | an acknowledgement |

There were no pings, settings or window updates. Only 5 and 6 can go.

## What each step gained

| mean packets, in and out of the validator | connected | connecting |
|---|---|---|
| before | 3.97, 4.01 | |
| the statement's request is queued just after the votes | 3.39, 3.40 | |
| **it is queued just before them** | **3.03, 3.04** | 8.06, 7.09 |
| **and on a new connection too** | 3.04, 3.04 | **8.08, 6.09** |

The last column already has the shorter handshake. The request goes with the votes if the caller awaited its last outcome. In a large crowd it also goes with a client's first votes.
A wrong guess costs one statement. ([Now](outcomes-on-time.md#the-client) it goes with a crowd's votes always, and with no others.) The server is unchanged, so older clients need nothing. Through a gateway we counted the same: 3.04 and 3.06.

*Wrong guess:* that two requests which are queued together leave together. `h2` ends a write with any body of 256 bytes or more, and three votes have 341. So the short request must be first.
*Wrong guess:* that a new connection would save two packets as well. There the request had carried the receipt's acknowledgement.

## What we did not build

- **One request that streams the receipt and then the outcome.** It takes the same six packets. It would save the routing and the headers of one request, about a tenth of the API's time by the profile below.
  But a proxy that buffers replies would hold each receipt until the cutoff, and gateways would need the route too.
- **A receipt in one packet.** *Computed:* a packet holds 1,448 bytes. The 17 signatures take 1,088, the header's two hashes and its numbers 89 at least, and TLS and HTTP/2 about 55. That leaves room for 6 hashes of the path, and so for a parcel of about 128 votes.
  A crest's parcels have about 1,000, and need 10. Leaving out the root and packing the numbers would save about 150 bytes, and no packet when it matters. Only a shorter form of the signatures would, and that changes what is stored.
- **Shorter headers.** Those of the statement's request take 21 bytes. No packet depends on them.
- **The outcome in the next receipt's second packet,** where it would fit. That saves two packets of seven, and delays every outcome until the next vote.
- **The same in TypeScript.** `fetch` cannot join two requests, and Node.js speaks HTTP/1.1.

## The validator's time

`--validators 4 --scale 0.2 --stretch-ms 60` has 8,000 clients. These are three epochs with connections made, in development builds, on 32 cores that had over four times as many busy threads.
Each is one run, and the second build has other changes too, none of them to this path.

| for each client and epoch | the API's threads | their wake-ups | all bytes sent |
|---|---|---|---|
| before | 333 µs | 1.99 | 2,530 |
| with the request beside the votes | 315 µs | 1.79 | 2,423 |

With 400 clients, `strace -c` counted 11.9 system calls of the API's threads for each client and epoch before, and 9.5 after. Reads fell from 2.45 to 1.44, and the rest of the gain is waking threads. Writes stayed at 2.5. Those include the benchmark's readers.

The API's profile is flat: 38% in the kernel, of which nearly half is switching threads, 10% in `h2` and `hyper`, 6% each in copying, in `tokio` and in allocating, 5% in TLS, 5% in routing and header maps, and 7% in our own code.
