# A gateway's limits

## The problem

The first attempt to break [gateways](gateways.md) found [over twenty bugs](bugs/gateways/README.md). They had three causes:

- A validator's rule had been written again, a little differently.
- Something waited at the gateway with no deadline, or with nobody charged for it.
- A read gave its turn back after 250 ms, since it might be a long wait. So any slow read escaped the limit.

No test had compared a gateway with its validator, or failed a validator behind a live gateway.

## When the validator is lost

| option | why not |
|---|---|
| A deadline on each request alone | It must be over 15 s, since a validator may take that long. Clients would still wait out their whole round. |
| Refuse once one poll of `/livez` is a second overdue | An overloaded validator is slow to answer that too, and its clients would be sent to others that are as busy. A gateway that wakes from a pause would see every timer expire before it read any reply. |
| Close the ports | Every client would move to another address, browsers too. But `/readyz` is documented to say 503, and a crowd would pay for new handshakes after each restart of the validator. |
| **No reply on any connection for 15 polls** | Chosen. A pause of the gateway counts as one poll. |

Polls no longer wait for each other, so neither a long round trip nor one dead connection passes for silence. They go on the connections for timely votes, which a validator does not close for a stranger's sake.
A read that comes while the validator is lost is still tried for 300 ms. Otherwise `/readyz` would lag behind a validator that has just returned.

With a frozen validator behind a live gateway, the slowest of 60 lone clients had its receipt in 3.0 s, against 6.3.

## Waits

Only three routes wait: statements, settlements and outcomes. Clients now wait at the gateway for all three, so every other request can keep its turn until its reply.

For outcomes the gateway's own stream says when the batch is final. Only the validator knows when a statement or a settlement is ready, so one request for each epoch waits there, and all clients wait for that one.
A validator waits for 35 epochs at most, which bounds those requests whatever clients do. Before, waiting clients were merged by the hundred, and a stranger could make 3,840 such requests.

The price is one more round trip for an outcome, and up to 40 ms in which the clients that wake together are gathered.

## Fairness among readers

A gateway gives its validator 32 reads of a kind at once, and the validator serves them in order. So a modest reader waits for one turn at the gateway, and then for 31 of a greedy client's reads at the validator.
In these runs one client kept 500 questions about old outcomes open, each of which took about 100 ms, and another asked twice a second.

| option | the other client's median |
|---|---|
| as it was | 5 s, and some `busy` |
| Two connections: one for clients that have a single request queued, and one for the rest | 3.7 s |
| **Four connections, for up to 1, 4, 16 and more requests** | 117 ms |
| Fewer turns for busy addresses | Not built. It would cut a fleet's reads across a slow link to a quarter. |
| A connection for each address that has a turn | Not built. It is exact, but takes hundreds of connections and handshakes. |

We expected two connections to be enough. But a modest client counts as busy as soon as two of its requests overlap, which makes them slower, so it stays busy.

## Whose credit pays

A validator lets a connection waste as much as it has earned. A gateway has three sets of connections, so that its clients cannot spend each other's credit:

| connections | carry |
|---|---|
| 8 | new votes that can still count, which only earn |
| 2 | new late votes, and doubtful items that their client's own credit paid for |
| 2 | doubtful items from clients without credit |

Paid items could have gone with the timely votes, whose credit is the sum of all clients'. But a validator caps that sum, and many clients' savings can pass the cap.

With that split the cache of receipts for replays had no job left, and it had given a wrong answer. It is gone.

## What now runs once

The stream's cursor, long replies that are dropped and made again, the genesis's routes, the check of a bundle's signature, sightings, and a crowd's order.
Two seeded tests send the same requests to a gateway and to its validator. The first run of the one for reads found one more difference, a stray `Vary` in replies to `HEAD`.
The API's tests, the hostile clients and a browser also go through gateways.

## Memory under a crowd

15,000 connections to one gateway each voted and awaited a statement in every one of 100 epochs of 3 s, without TLS. The gateway took 524 MB in the second epoch and 531 in the last, and at most 552 in samples ten epochs apart.
No connection was closed and nothing was refused. Its 1.5 million waits became 101 at the validator, and 3,290 requests for proofs. We have not repeated this with TLS.

## What is left

- A validator still paces its replies to a gateway on its own machine as if they crossed its uplink. Exempting loopback would also exempt a proxy's clients.
- A stream of one project costs the validator a request for each project and epoch. The gateway could prove those from the whole batch.
- One vote that waits for another validator's lane still holds up those that were merged with it.
