# Outcomes: one waiting request, and a binary reply

[The waiting room](waiting-room.md) has since replaced refusing at the door.

## The problem

A real snapshotter wants to know what became of each submission. With 40,000 of them that is 120,000 proofs an epoch,
all wanted at once, and a quarter of them from one validator. The only route took one claim, did not wait, and sent
the signed header with every proof, in hex. So a client polled, and verified the same 17 signatures three times.

Receipts had the same fault. The busiest validator sent about 25 Mbit/s of JSON, on the uplink that also carries its lane.

## What was chosen

`POST /v1/outcomes` takes up to 64 claims of one epoch and the epoch of a batch to wait for. It sends each header once,
and a proof of a result only where the entry is counted. A client asks as soon as it has submitted, so that
requests do not arrive together with the last-moment votes.

These were weighed by argument, and only the chosen side of each was built.

- **Wait for a named batch, not until all is settled.** A late claim is settled an epoch after the rest. An honest
  validator would be silent meanwhile, and a client could not tell it from a liar. A named batch is due at a known time,
  and every honest reply proves progress.
- **One epoch in a request.** Otherwise 64 claims could make a validator expand 320 old batches in one turn.
- **Prove on the API's own threads, 64 claims between other tasks.** A proof is a binary search and a few copies, which is
  less than waking another thread. Proving for every waiter the moment that it wakes would put ten thousand replies in
  front of the next receipt.
- **No merged Merkle proofs.** A submitter's projects lie far apart in the batch, so their paths share only a node or two.
- **Hedge after 2 to 4 s, drawn at random, and then twice as long each time.** A late batch is late for everyone, and
  40,000 clients that all dialled a second validator at once would make it later.

With `Content-Type: application/x-borsh` both this route and `/v1/submissions` are binary. The submit reply leaves out
the client's own signatures, and the part of each Merkle path that the path before it has already given.

## Sizes

These are worked out from the encodings, for 17 signers and three submissions a request.

| | before | now |
|---|---|---|
| a request for three receipts | about 850 bytes | 341 |
| its reply, from a parcel of 128 | about 3,100 | about 1,600, of which 1,100 are acks |
| three outcomes in a batch of 120,000 | three replies of about 11,000 | one of about 7,800 |

What is left of an outcome is mostly pages: 16 entries and 16 results for each claim. If an entry said whether its hash
won, the results' half could go. That changes the batch's format, and was not tried.

## Measured

One run of `outcomes` on four validators, with no delays, in the test profile and on a loaded machine. The first validator
had 4,800 connections open and held 167 MB. The outcome p99 was 557 ms, and the receipt p99 66 ms. That is half of the
connections that the busiest of 25 validators must hold.

At full scale, with 25 validators and 40,000 connections on 32 virtual EPYC cores without AVX-512, with the code of `faa7b54` or nearly. Each row is one run.
That commit gave the API four threads. It has two again, to leave room under the 300 MB that a flood of readers may take: one run had 283 MB with four, and one had 271 with two.

| `outcomes` | epochs | outcome p50, p99, ms | receipt p99 | worst lag | RSS, MB | cores |
|---|---|---|---|---|---|---|
| no delays | 4 | 506, 1,012 | 239 | 378 | 439 | 9.8 |
| world round trips | | the run broke down | | | | |

With delays, the clients failed over until the load ran out of sockets, and we did not find out why. That host was short of
processor time, and each connection also passes through a relay. But a mesh of seven with as busy a first validator broke down too,
on another crowded machine, so the fault may be ours. We suspect the [memory budget](read-budget.md). By arithmetic, 10,500 waiting submitters
fill nine tenths of it. A new connection is charged four times as much until its first receipt, and with delays there are hundreds of those at a cutoff.

That suspicion was right. On a machine with AVX-512 the run survived, and a profile showed both API threads of the busiest validator
at work all through the epoch, for 900 requests a second. Its submitters had filled the budget, so it evicted some, who came back at
four times the charge and evicted others. Meanwhile the newcomers spun, waiting for memory. A connection that earns receipts is now
not charged for existing, and only the limit of 20,000 connections bounds those. These are single runs of 4 epochs with world round
trips, on a machine that was also compiling:

| a submitter's connection is charged | outcome p99 | receipt p99 | last moment counted | API threads of all validators | RSS |
|---|---|---|---|---|---|
| 9 kB | 3,999 | 1,389 | 90.3% | 3.4 cores | 418 MB |
| **nothing** | 2,485 | 832 | 99.3% | 1.5 cores | 453 MB |

The price is that registered keys can hold 20,000 idle connections, or about 550 MB, where the budget had stopped them at 15,500.

## The door

Under overload every refused submission used to queue for the thread that votes, and be refused there. Now, when the
protocol says that too many are waiting, the API notes how many that is and refuses whole requests while as many still
wait: a binary one unparsed, and a JSON one after checking only its shape. Each receipt raises that ceiling by one. A timer
("refuse everything for 100 ms") was rejected, because it leaves the mesh idle while it runs, and is one more constant to get wrong.
Only the reasons that mean "full" lower the ceiling. A client can bring about the others at will, and could hold the door shut.
The door has a test, but what it saves under overload has not been measured.
