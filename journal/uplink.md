# One order for the uplink

**The problem.** A new batch goes to every follower at once, and every client's outcome leaves at the same moment. Each of those connections fits TCP's first window, so nothing paces them.
They fill the queue in front of the link, where votes and acks then wait or are lost.

## Finding the rate

A token bucket can put peers and receipts first, but it needs the link's rate. Few operators would state that, and a virtual machine's real limit is outside it.

| signal | why, or why not |
|---|---|
| a setting | off by default, so it would help almost nobody |
| a socket's priority | only some local queues heed it, and the narrow place is seldom local |
| a limit on how many sockets are sending | a first window leaves its socket at once, so it limits nothing |
| clients' round trips, from the kernel | it takes `unsafe` code or netlink, a lone client gives two samples an epoch, and clients can lie |
| **peers' round trips, from QUIC** | they are always there, cross the same queue, and are what we want to protect |

Only the last was built. The queue is taken to be the growth in round trip that a third of the peers are below, which f faulty ones can neither raise nor hide.
Peers' bytes and receipts draw on the bucket as they are sent, so readers give way to a wave at once, and the slow control only has to find the link.

## The control

We tuned it on a model of a link with a 100 ms queue, whose reports come every 400 ms and lag as smoothed round trips do. That model is the test in `crates/http/src/pace.rs`.

| rule | readers' share, less 10 Mbit/s of votes | longest queue |
|---|---|---|
| rise 2% a step, and faster after 16 quiet steps | | 100 ms |
| the same, after 32 | 158 of 200 | 86 ms |
| rise 1%, and faster after 32 | 146 of 200 | 100 ms |
| rise 1%, and up to 50% beyond the rate that last met a queue | 169 of 200 | 53 to 60 ms |
| **rise 1% near that rate, and 5% elsewhere** | 172 of 200; 9,144 of 10,000 | 53 to 59 ms |

*Wrong guess:* that a count of quiet steps shows that the link has room. After a deep fall the count ran out just below the link's rate, and the steep rise then caused the next deep fall.

*A second:* the model dropped what overflowed the queue, so the fourth rule looked good. On a real link TCP sends it again. Each steep rise left a backlog that took the rate to its floor, and then rose steeply again. The model now keeps the excess.
The price of the last rule is that readers need about 20 s of steady demand to be given 1 Gbit/s.

## On a real queue

Four validators had 200 Mbit/s each, with a kernel queue of 100 ms, and 3,000 followers each, who asked for more than the link carries. The load was
`bench --workload quarry --scale 0.5 --spread --validators 4 --epochs 4 --uplink-mbit 200`. Each row is one run of a development build, on a busy machine.

| | receipt p50, p99 | receipted | worst lag | followers' Mbit/s |
|---|---|---|---|---|
| no followers | 33, 54 ms | | 44 ms | |
| no order | 640, 6,958 ms | 98.4% | 860 ms | 185 |
| the fourth rule | 38, 921 ms | all | 50 ms | 70 to 189 |
| **the last rule** | 38, 96 ms | all | 103 ms | 136 to 189 |

So followers still cost the slowest receipts about 40 ms, which is the queue by which the rate is found. The first row and the last also have later changes to the client and the protocol.

**Outcomes wait only on a link that has lately been full.** Their bursts are over before the rate can rise, so on a fast link they would stay at the first rate. With pacing always on, 2,500 clients' outcomes of 7.8 kB took 253 ms at the median on loopback, against 185, in one run each.

## Receipts wait too

In a crowd's wave, receipts are half of the bytes. They left at once, and so delayed the parcels by which votes count, and the handshakes and pongs by which clients judge a validator.
Three more faults showed in the code. Each gateway took the whole link for its own, and counted none of the peers' bytes. A validator paced the proofs that it sent to its gateways over loopback.
And each waiting reply passed four semaphores and polled a timer.

Now lone clients' receipts wait ahead of outcomes, and one task releases all kinds. A gateway counts its own bytes once for each gateway, and hears the peers' count ten times a second.
A connection with many submitters is left to TCP.

We played one validator's share: 25 validators with 140 ms round trips, 8 frozen in the wave, and 23,500 TLS clients that all ask the first validator, which has two gateways and 200 Mbit/s.
Of those clients 9,500 are new, and come 1.2 s late. It sends 4.2 to 4.3 kB for each, so the link needs 4.1 s. Each row is one run on a busy 32-core machine, and clients were beside the validator.

| clients | the link's queue holds | receipts | 97% have receipts | packets dropped | new clients' p99 | |
|---|---|---|---|---|---|---|
| with the crowd's new rule | 50 ms | at once | 5.6 s | 7,986 | 4.2 s | one build, with a switch |
| | | **paced** | 4.9 s | 3,968 | 3.3 s | |
| with the old rule | 100 ms | at once | 4.3 s | 4,225 | 2.6 s | a release build |
| | | **paced** | **4.5 s** | 857 | **2.8 s** | a development build |
| | 2 s | **paced** | 4.2 s | 0 | 2.4 s | the queue peaked at 185 ms |

So pacing saves drops, and time only where those are many. The field's queue seems to hold about 50 ms. With all up, outcomes there left at 155 to 172 Mbit/s in their busiest half second.
The gateways' shares and the unpaced loopback were not measured apart.

**The rate for receipts and outcomes never falls under 190 Mbit/s.** Round trips grow by 40 to 60 ms in every wave in the field, so the readers' control would have taken it to its floor.
The price is that a thinner link gets no help, and that a faster one which has shown a queue is taken for 190 Mbit/s until the rate has risen.

*Wrong guess:* that the order would shorten a wave by much. The same bytes must pass, and in the field the processors fill first.

## What it does not do

- **It does not pace the peers' own bursts,** which are the next thing to cure. At 300,000 clients with all up, one validator's output in successive quarter seconds was 207, 288, 130, 11, 73 and 266 Mbit/s.
  Peers lost 13% of their packets, with the link 65% used. We believe that the window of admission stalls, and that one large parcel then leaves for 24 peers together with the last one's receipts.
  A pace for peers needs the link's true rate, since a wrong one would throttle fleets on fast links. It was not built.
- A link that drops packets without queueing them shows nothing, and is not protected. Nor is one under 80 Mbit/s, where the rate stops falling because busy processors lengthen round trips too.
- Observers, the anchor log and gateways on other machines have no peers, and send at once. A gateway takes all its validator's gateways to be on its machine, and as busy as itself.
