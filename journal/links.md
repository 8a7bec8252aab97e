# Delays, cuts and processes without root

**The problem.** The benchmark needs a world's round trips, slow senders and partitions between real
processes, on a laptop. Delays inside the validator would be code that users don't run, and `netem`
needs root. Neither was built.

**Links** are TCP proxies in the benchmark's own process, on threads that do nothing else. A cut holds
its bytes in silence, so that the ends find out by their own timeouts. Measured on 1,200 connections at
39,840 messages a second, one run each, on 32 cores with other work going on:

| threads | message | later than asked, p50 / p99 | cores |
|---|---|---|---|
| 8 | 100 bytes | 1.3 / 2.5 ms | 1.73 |
| 8 | 7,500 bytes (300 MB/s) | 1.4 / 2.7 ms | 1.77 |
| 4 | 100 bytes | 1.3 / 2.5 ms | 1.01 |
| 4 | 7,500 bytes (300 MB/s) | 1.5 / 2.6 ms | 1.27 |

Bytes cost little beside messages, and fewer threads are as true for less, so there is one for every
eight cores. Timers tick in whole milliseconds. That is not corrected for: a link is never early, and
errs against the mesh. Links lose nothing and have no limit on bandwidth but an 8 MiB window.

Since validators [moved to QUIC](transport.md), the links between them carry UDP, and a cut loses its
packets. The table above is from before that. Links to clients and the anchor log are still TCP.

**Processes** join a group whose leader is a shell that waits on a pipe from the benchmark, and then
kills the group. The kernel closes the pipe however the benchmark ends. Linux's parent-death signal
would have taken `unsafe`.

**Slow agreements.** With every link stretched by 3 s each way, 25 validators ran 50 epochs of 12 s at a
twentieth of Quarry's load. Lag stayed between 15,053 and 15,270 ms, which is five steps. The largest
validator's memory went from 59 MB in the fourth epoch to 63 MB in the last. No promise was broken, and
305,022 of 305,319 submissions were receipted; the rest were refused as busy at the start.

```sh
tidemark bench --workload quarry --scale 0.05 --epochs 50 --stretch-ms 3000
```
