# The early sign

## The problem

A client whose vote met silence could not tell a frozen validator from one with a long queue. So it waited 3 s at both, and then left both.
Those who left a live validator made [a storm of handshakes](storms.md). TCP cannot tell the two apart, since a frozen process's kernel still accepts calls and acknowledges packets.
The process itself must say that it runs, and that must be cheap, because [packets](client-packets.md) are what fills a validator.

## The options

We built two, and captured `tidemark bench --workload crowd --tls --spread --validators 4 --stretch-ms 100 --scale 0.01 --epochs 5 --epoch-ms 6000` on a loopback with 1,500-byte packets.
These are the means for each client and epoch, in and out of the validator. Through a gateway the packets were the same to within 0.02.

| | packets, from the third epoch on | their payload, in bytes | packets in the epoch of the handshake |
|---|---|---|---|
| no sign | 3.04, 3.06 | 468, 1,355 | 7.55, 7.60 |
| the reply's head, sent before the receipt | 4.06, 3.10 | 470, 1,383 | 7.61, 7.63 |
| **an HTTP/2 ping in the vote's packet** | 4.06, 3.09 | 486, 1,395 | 7.61, 7.62 |

Either sign takes the place of TCP's bare acknowledgement, and the one more packet is the client's acknowledgement of it. On a new connection it shares a packet with HTTP/2's settings.
So the cost does not decide. The rest does:

| | the head | the ping |
|---|---|---|
| validators and gateways of `428e5a6f` | give none, so a client must learn which do | answer it |
| a proxy | may hold it back, so its absence means nothing there | answers it, so its presence means little there |
| a validator that freezes after the sign | goes unnoticed | can be pinged again |
| the status, `Tidemark-Era` and `Tidemark-Late-Ms` | leave before they are known. A `handed_over` then names the old era, and a refusal of the whole request needs a new form | are as before |
| `fetch`, and so TypeScript | sees it | cannot send it |
| code in the server | a second kind of reply | none |

We chose the ping. Behind a proxy both leave the client where it was before, waiting out the validator's time. But a missing answer to a ping *always* means trouble, so the client needs no memory of who gives signs.
The price is that TypeScript has no sign. The other design is the commit "Give the early sign by sending the reply's head at once".

A ping that is sent only once the receipt is overdue would cost nothing on a quiet day. But it takes three packets in a wave, where every receipt is overdue, and the sign comes later by that wait. We did not build it.

*Wrong guess:* that the sign always replaces the bare acknowledgement. Linux delays that only on a connection that has lately been answered at once, so in a connection's second epoch both were sent.
By the same rule, a server that takes over 40 ms to read its socket sends both. The sign then costs two packets, in either design.

## Gateways

A gateway answers pings itself, even while its validator is frozen. It [refuses all that waits](gateways.md) once the validator has been silent for 1.5 s, and later votes at once.
That time runs from the freeze and not from the vote, so no vote waits over 1.5 s there, and most wait less than they would for a missing sign.
We left it so. A shorter time would more often give up a validator that is only slow, and that sends all its clients elsewhere and strains the epoch.

The answer to a ping is no reply, so it never waits for [room on the uplink](uplink.md).

## Who pays

Only the vote of a large crowd's member has a ping. `connection/sign_tests.rs` shows that other requests have none.

We also reported when TCP's call was accepted, and could call without a vote. Failover had no use for either, since a frozen validator accepts calls too. They are in the commit "Report how far a request for receipts has come".
