# A short queue of callers

## The problem

A server accepted every call, and [served the newest first](storms.md#the-order-of-handshakes) once any had waited a second. In a wave the queue is always that long, so the first callers starved and called elsewhere.
Each call in vain cost an accept, a hello and a close. In the field, survivors accepted 8,000 to 10,000 calls a second while their receipts halved, and closed 267,000 as stale in one epoch.

A client that makes [one call at a time](one-call.md) needs the opposite: to be served in order. But older clients still storm, and a long queue in order serves only those who are about to hang up.

## The rule

**Callers go in order, and few can wait.** A server accepts 128 ahead of their turns, and the kernel holds 1,024 more. It drops further calls, which costs one packet, and the caller's kernel repeats them after a second.
So whoever gets a handshake has waited about a second at most. A slow machine also takes fewer newcomers than a fast one, since its callers go elsewhere before anything is spent on them.

Handshakes still slow to 500 a second for each thread while other work waits for the threads, or while the uplink is full. The validator's own backlog no longer slows them, and gateways are no longer told of it.

A dropped call must leave [a sign of strain](signs-of-strain.md). The queue can have been full only if 1,024 were accepted with no pause, so that shows `Accept`. Five seconds with no pause show `Stale`, as before, though nobody is closed for it.

One address [later got only one place](bugs/bounds/one-address-shuts-the-tls-port.md) in this queue.

## The options

These are votes not counted in [the model](storm-model.md), with 400,000 clients on its newer machines, as means of six seeds. The new client is an early form of today's, and receipts were not yet paced.

| | new client: calls in the cold epoch | the freeze | the heavy epoch | old client: calls | the freeze | the heavy epoch |
|---|---|---|---|---|---|---|
| the old rule | 1.24 | 1.6% | 1.6% | 1.86 | 4.0% | 7.3% |
| newest first only after 2.5 s, and no heed of the validator's backlog | 1.12 | 0.64% | 1.8% | 1.29 | 1.2% | 3.6% |
| always in order | 1.10 | 0.94% | 1.9% | 1.28 | 1.2% | 3.9% |
| and 4,000 places for two gateways | 1.12 | 0.78% | 1.7% | 1.33 | 0.66% | 3.3% |
| **2,000** (we kept 2,304) | 1.13 | 0.46% | 2.0% | 1.37 | 0.76% | 4.3% |
| 1,000 | 1.16 | 0.28% | 2.5% | 1.41 | 0.98% | 3.2% |
| 2,000, and twice the share | 1.41 | 0.65% | 2.1% | 1.33 | 1.7% | 5.8% |
| always in order, with no limit and no pace | 1.50 | 1.1% | 2.1% | 1.44 | 3.1% | 5.8% |

On the older machines, a cold wave at 4.5 s lost 13.3% with the old rule, 10.4% in order, and 6.7% with 2,000 places. Ignoring the validator's backlog, by itself, changed nothing that we could tell from noise.

*Wrong guess:* that a hello should be answered at once in a wave, since the answer is a sign of life. With no pace, the older machines' cold wave lost 14.7%. Each handshake brings a vote, and a machine that is behind gains nothing by taking it.

## On real processes

The example `storm` sent 16,000 callers within 2 s to one validator of four, [as before](storms.md#a-storm-on-one-machine). They hang up after 2 s. Both programs were development builds, and ran side by side, twice, changing cores.

| | receipts: before | after | calls: before | after | receipt p99, s: before | after |
|---|---|---|---|---|---|---|
| two cores | all | all | 18,039; 17,136 | 19,138; 17,415 | 2.5; 2.4 | 3.4; 2.6 |
| one core | all | all | 29,226; 31,774 | 25,216; 28,892 | 5.1; 6.4 | 5.4; 6.5 |
| one core, shared with two busy loops | 6,844; 6,889 | 9,073; 10,061 | 57,696; 57,872 | 51,643; 49,297 | | |

So a starved server gives a third more receipts. [An earlier trial](storms.md#what-did-not-help) of a short queue could not tell it from noise, and kept the newest first.

## The price

- A rush of over 1,152 callers that a server could have cleared now costs some of them a second, or two. That is the first row's p99.
- A call that gets no answer no longer means that the machine is down.
- A flood of calls competes for the kernel's queue, where it competed for being newest. An honest caller's chance is still its share of the calls.
- Where the kernel allows fewer than 1,024 (`net.core.somaxconn`, which was 128 before Linux 5.4), a brief overflow leaves no sign.

## In the field

With 400,000 clients on the older machines, validators accepted 0.5 to 1.1 calls for each client and epoch, where they had accepted 1.6 to 3.5. That run also had the new client, so it does not measure the queue alone.

**Dropping a call does not make it free.** The calls of a round's end still filled the tunnels, and did so for seconds after their callers had left. The kernel answers every call that comes while the queue has one free place, and then drops the hellos that do not fit.
The callers' kernels repeat those even after the socket is closed.

Ending an unanswered call with a reset stops that. With 8,000 callers who left a real kernel's queue on a slow link, the packets from then on fell from 50,000 and 55,000 to 38,000, and the calls accepted for nothing from 3,000 to 2,300 and 1,600.
In the model, the epoch after a freeze lost 3.4% and not 4.7%, which is within its noise. We kept it, since the field's tunnels stayed full for 8 s after each round's end.

## The cost of a handshake

We cut nothing. In a profile of the first row, X25519 and the signature took about 12% of the validator, and no other function of ours over 1%.
Two of a new connection's system calls could be inherited from the listener, and neither shows there.
