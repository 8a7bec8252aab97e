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

## What it does not do

- A link that drops packets without queueing them shows nothing, and is not protected. Nor is one under 80 Mbit/s, where the rate stops falling because busy processors lengthen round trips too.
- Gateways, observers and the anchor log have no peers, and send at once. A validator does not count what its gateways send, and only sees the queue that they make.
