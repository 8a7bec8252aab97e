# A benchmark for lone clients

The benchmark counted only peers' traffic, had no TLS, and let its lone clients share a survey and their knowledge of the eras. Real snapshotters share nothing.

## Choices

- **The uplink is a kernel queue.** We considered a token bucket in the links' relays, and did not build it. The load's processes would have had to share it, and TCP behind a relay never sees a loss.
  A validator's packets are recognised by the ports that it listens on, and its calls by a destination address that only it uses.
- **Bytes come from the validators' metrics,** so that they can be read on separate machines too. A test holds them to between 75% and 105% of the kernel's count.
  Its first form compared the measured epochs with the whole run, and failed at 47% when the load ran 9 s late. It now compares whole runs.
- **A link between peers has one socket,** where it had two, and clients' links listen below the ephemeral ports. That is meant for 100 validators or 100,000 clients on one machine. We have not yet run either.
- **Lone clients run in worker processes, which are given only their own requests.** A client in an overload comes to ask all 25 validators, so 20,000 files hold only about 650 clients.
  At first each such process was a whole shard of the load, and only `bench` started them. Each read the whole trace, at about the time of a crest, and downloaded every batch from the anchor log, just when outcomes are due.
  With 200,000 clients that would have been 300 readers of each. Now one process for each machine plans, reads and records, and talks to its workers through pipes.
  We did not build the alternative of writing a trace for each process, which would have needed the records merged afterwards.

## Two mistakes in the first version

- **The certificates were P-384,** the library's default, where the manual said P-256. A profile showed it: that curve's arithmetic took about a third of the senders' time.
- **Lone clients could resume each other's TLS sessions,** since a process has one cache of tickets. A resumed handshake has no certificates, and is a fifth of the size. The load now turns resumption off.
  A real client could rarely resume in a crowd, because a server remembers only its last 256 sessions.

## A first run

This had 10,000 clients and 7 validators, on a debug build of nearly `20459948`:

```sh
tidemark bench --workload crowd --tls --spread --validators 7 --scale 0.25 --epochs 3 --uplink-mbit 200 --rtt data/world-rtt.csv
```

A client cost 18.3 kB an epoch, and held 4.4 connections. Each submission was checked 5.7 times. The machine was busy and the load ran up to 10 s late,
so the run says nothing about waits or the share counted, and retries inflate even these figures.

## In the field

### The question

What is the largest crowd of lone TLS clients whose worst epoch counts 99.9%, when each of 25 validators has four cores and 200 Mbit/s? And what fills first above it: processors, uplinks, connections or memory?

One machine cannot say. The validators alone have 100 cores between them, the clients' handshakes need dozens more at a crest, and our links add no loss to TCP.
The smallest set-up that can has a machine for each validator, one for the anchor log, and enough in each region to keep its clients on time.
