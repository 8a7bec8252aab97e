# A benchmark for lone clients

The benchmark counted only peers' traffic, had no TLS, and let its lone clients share a survey and their knowledge of the eras. Real snapshotters share nothing.

## Choices

- **The uplink is a kernel queue.** We considered a token bucket in the links' relays, and did not build it. The load's processes would have had to share it, and TCP behind a relay never sees a loss.
  A validator's packets are recognised by the ports that it listens on, and its calls by a destination address that only it uses.
- **Bytes come from the validators' metrics,** so that they can be read on separate machines too. A test holds them to between 75% and 105% of the kernel's count.
  Its first form compared the measured epochs with the whole run, and failed at 47% when the load ran 9 s late. It now compares whole runs.
- **A link between peers has one socket,** where it had two, and clients' links listen below the ephemeral ports. That is meant for 100 validators or 100,000 clients. We have not yet run either.

## A first run

This had 10,000 clients and 7 validators, on a debug build of nearly `20459948`:

```sh
tidemark bench --workload crowd --tls --spread --validators 7 --scale 0.25 --epochs 3 --uplink-mbit 200 --rtt data/world-rtt.csv
```

A client cost 18.3 kB an epoch, and held 4.4 connections. Each submission was checked 5.7 times. The machine was busy and the load ran up to 10 s late,
so the run says nothing about waits or the share counted, and retries inflate even these figures.
