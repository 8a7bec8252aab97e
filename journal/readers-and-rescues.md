# Readers believe only what cannot be replaced

## The problem

A rescue begins a new era, so the batches that it replaced fail for a reader who has heard of it. But a liar that keeps such a batch can also leave the rescue out of its replies.
Our first answer was to ask the anchor log for news. That failed if the log was down, lied, or was named by the liar, and for 20 s in any case. And a batch that was read a moment before a rescue was replaced all the same.

A rescue keeps every batch that is anchored or has a successor, unless it is a last resort. So a reader need not hear of rescues, if it believes only such *settled* batches.

## The options

Only the last was built. The figures for the others are arithmetic, for 400,000 clients and epochs of 12 s.

| settle by | wait | for each client and epoch | if the log is down |
|---|---|---|---|
| asking the log for the header | one round trip | a request, so 33,000 a second to one server, which may lie | nothing can be read |
| the next header alone | 12 s | a request and 1.4 kB | the same |
| polling for the attestation | 0.7 to 1 s | several requests, and 1 kB | nothing can be read |
| **the attestation, sent with the outcomes, or else any later header** | see below | no request, and 49 bytes | one batch behind, and up to three small requests |

`Settlement` in `types` has a variant for each proof, and is where another would go, such as a signed statement of outcomes. Each client decides in one place: `knows_settled` in Rust, and `seek` in TypeScript. Other reads make one more request for the newest batch, and one in all for any number of older ones.
A receipt with acks needs nothing, so a submission's path is unchanged. A `listed` receipt, which answers a repeat, waits like any other header.

## Quick attestations

Validators used to look for an anchored batch every 100 ms, and then ask each other's APIs for shares once a second. Now anchoring wakes the signer, which sends its share on the peers' links.
That is 24 messages of 57 bytes from each validator, and no wave of clients is in their way. The protocol's machine never sees them. Polling remains for whatever is lost.

Each validator then gives the whole signature to the anchor log, which passes it on. Without that, a reader of the log alone was always one batch behind, and saw nothing at all of a log with one batch.

This is how long a reader waits for the settlement, once it has the batch. `tests/settling.py` took the figures over 8 epochs, from `tidemark bench --workload quarry --scale 0.05` with 25 validators.
The 32 cores were shared with other work, and the new programs were not release builds, so the figures are upper bounds.

| program | `data/world-rtt.csv`: median, worst | the same with 8 crashed | loopback |
|---|---|---|---|
| the last release, polled for its attestation | 965 ms, 1,675 ms | not run | not run |
| shares on the peers' links | 439 ms, 469 ms | 547 ms, 682 ms | 38 ms, 120 ms |
| **and the log's status and header asked for at once** | **278 ms, 299 ms** | **330 ms, 406 ms** | not run |

Each is one run. At the log, the last row's medians were 277 and 396 ms. The batch itself came about 490 ms after its cutoff, with both releases, so a reader now has its result after about 770 ms.
A first run of the last row met a load average of 130, which doubled the batch's own lag too. Its medians were 462 and 556 ms.

What remains is a round trip to the log, to learn that it has the batch, and the shares' way to the others. A signed statement of outcomes would not need the first.

## Gaps

The gaps of one run are signed all at once, so the signers of one need not hold the one before, and a rescue may reopen it. Nor does a gap have an attestation.
So a gap is settled only by a header from the next real batch on, whose epoch its own schedule names. After an outage, a reader sees the gaps up to an epoch later than it did.
While the newest batch is a gap, "the latest" is the batch before the run. A client finds that by steps that double, since no header says where a run began.

## Retired committees

Keys that have left can sign a header and its successor, and their shares can attest it. So a reader takes such a header as a validator does: from the log, from f + 1 validators in office, or by a link from one that it believes.
That costs a request to the log for each header, or f + 1 requests without the log. Following the links all the way from the present would trust nobody, but takes 7,200 headers for each day.

## What it costs besides

- A client checks one pairing for each batch. The TypeScript bundle now includes BLS12-381, and grew from 109 kB to 169 kB.
- A reader is one batch behind if the log is down, if the servers are of a release without the route, or if a quorum's shares cannot be had. With f validators down, one more that withholds its share causes that.
- If the mesh stops while the log is down, its last batch stays pending until one of them is back.
- The registry is still read as the last final batch left it, since a vote cannot wait. Clients look numbers up again after a rescue.

## Why readers still ask the log

We meant to delete that. But it is also how a reader of old batches hears of a handover whose leavers lie, of a last resort, and of a rescue by an earlier release, which could replace many batches.
So a client still asks before it believes anything that is over 20 s old, at most every 20 s. A snapshotter whose votes are on time never does. If the log hangs, a reader of old batches waits 2 s in each 22.

## Wrong guesses

- We first meant to ask the log before sending a read. A liar can hold its reply for 40 s, so the client asks once the reply has come.
- We took each era's validators to follow on from the era before it in the list. After a rescue during a handover, the list has the old
  council, the new, and then both again, and the founders who were leaving lost their URLs.
- We first let any later header settle a batch. That is wrong for gaps. Nor may a rescued mesh's header settle a batch that the rescue replaced, so the decision checks that too.
- A server first held every request for a settlement for as long as it was asked to, even for an epoch far ahead. It now waits only for a batch that it has, or its next.
- While it waited for a successor, the TypeScript client first polled every validator. It now holds one request.
- A follower first waited for its next batch to settle, and only then said that a rescue had replaced the earlier ones. It must say so at once.
