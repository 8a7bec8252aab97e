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

## A wave of 400,000

Here is what a validator sent for each client, with 25 validators of which 8 froze in the wave, by a capture of [one validator's share](uplink.md#receipts-wait-too).

| | bytes | packets | the floor |
|---|---|---|---|
| to each of 16 live peers | 96 | 1.4 to 1.7 for all peers | 78 for a bundle of three, and 5% of headers |
| to each of 8 frozen peers, before and after they froze | 23 to 35 | | |
| the receipt | 1,850 | 2 | 1,600 for its signatures, header and path, and two packets' headers |
| handshakes, short replies and bare acknowledgements | 450 | 3.3 | |

QUIC's bare acknowledgements were under 0.01 packets. So there is little to take from the formats, and they are unchanged. Two packets could go:

- **The client's hello ends TCP's handshake.** A connecting client's first epoch took 7 packets to the validator, and now takes 6. This is for Linux only.
- **A pong acknowledges its ping.** After each answer that took over 40 ms, the kernel went back to acknowledging at once. The server now turns that off after each short write.
  An epoch with two pings took 11 packets and now takes 10, in a replay on bare sockets. A server that needs over 40 ms to answer gains nothing.

## A gateway's time

Without AVX-512, a connected client cost two gateways about 310 µs an epoch. Checking its signature took a quarter, the kernel's sending an eighth, and sleeping and waking a ninth. Nothing else took over 5%.
The gateways below shared two cores, with 10,000 clients, in development builds side by side. The machine was full, so differences under a tenth mean little.

| µs for each client | first epoch | second | third |
|---|---|---|---|
| **as it is now** | 521 | 258 | 199 |
| each signature is checked alone | 524 | 320 | 237 |
| a connection is polled whenever one of its requests wakes | 491 | 289 | 237 |
| one thread for each gateway, in place of two (not kept) | 464 | 238 | 150 |

- **Signatures are checked in batches only of requests that are ready together,** so there is no timer, and an idle gateway gains nothing: 413 µs against 412. In the profile of a full one, the checks fell from about 85 µs to 30.
- **One thread is cheaper, but served fewer:** its receipts took 760 ms at the median, against 476.
- *Wrong guess:* that signatures would lead in the field too. With AVX-512 they were under 2% of the machine, and [page faults](page-faults.md#a-gateways-pages) led.
