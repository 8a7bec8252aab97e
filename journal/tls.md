# TLS in the server

A public API needed a proxy, behind which all clients have one address. That blinds every limit that goes by address or by connection.

## Choices

- **A second port.** We first meant to turn `api_listen` into a TLS port. But `amend sign` and `ceremony join` ask their own validator for
  its status at that address, for which no certificate is valid, and `/metrics` would have become public. The ports share one table of connections.
- **TLS lies above the pacing,** so every byte that rustls buffers has been charged. Below it, half a record would be free, and
  small records would look like an emptied socket. We reasoned this, and built only the one way.
- **The hello is excused.** A received byte is charged 64 times over, for what HTTP/2 might make of it. A hello alone would cost 64 KiB.
- **A handshake waits its turn** with backlogged connections, before any memory is spent on it. It runs on the API's threads, which give way to voting.
  The gain of the queue alone was not measured.
- **No resumption.** The wave that matters follows a restart, which forgets all sessions.

## 10,000 clients connect afresh

`tidemark layout --open-projects` made 25 validators on one machine, and validator 0 got a P-256 certificate. The example `fresh_wave`
opens 10,000 connections to it from one address, evenly over a time that has a cutoff in its middle. Each submits three claims, retries after 1 s,
never asks another validator, and gives up after 15 s. The mesh had no other load.

**This was a development build, and other work filled all 32 cores.** Each row is one run. So the waits mostly measure the machine. What can be compared is
the lag of that cutoff's batch at validator 0 and at the median other validator.

| code | port | wave | load average | receipted | failed tries | wait, p50 / p99 | lag, 0 / others | API's CPU | peak memory |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| first (`8db873a`) | plain | 2 s | 147 | 10,000 | 5,974 | 5.3 / 8.0 s | 1,625 / 1,666 ms | 2.9 s | 364 MB |
| | plain | 0.2 s | 172 | 10,000 | 3,157 | 6.2 / 8.6 s | 684 / 493 ms | 4.1 s | 372 MB |
| | TLS | 2 s | 167 | 9,298 | 6,872 | 6.2 / 15.1 s | 568 / 512 ms | 5.2 s | 380 MB |
| | TLS | 0.2 s | 161 | **4,237** | 11,541 | 11.6 / 19.7 s | 444 / 305 ms | 9.1 s | 275 MB |
| stale handshakes refused | TLS | 12 s | 113 | 10,000 | 147 | 1.4 / 5.2 s | 273 / 299 ms | 5.7 s | 385 MB |
| | TLS | 2 s | 141 | 10,000 | 3,887 | 5.9 / 9.0 s | 432 / 465 ms | 5.7 s | 380 MB |
| | TLS | 0.2 s | 125 | 10,000 | 2,371 | 6.3 / 11.0 s | 301 / 351 ms | 5.5 s | 389 MB |
| and the queue not evicted | TLS | 2 s | 77 | 10,000 | 4,447 | 6.3 / 9.2 s | 834 / 774 ms | 8.3 s | 387 MB |
| | TLS | 0.2 s | 72 | 10,000 | 1,623 | 3.0 / 8.2 s | 176 / 186 ms | 6.4 s | 386 MB |
| | plain | 2 s | 71 | 10,000 | 3,199 | 1.9 / 4.8 s | 327 / 271 ms | 5.5 s | 365 MB |

TLS adds about 0.25 ms of the API's time for each client. In the last two versions, validator 0's lag stays within 60 ms of the others'.

**A wrong guess:** that the limit on waiting to be accepted would cover handshakes. Accepting is quick, so the wait moved to the queue of turns,
where it could outgrow the client's 8 s. A handshake that has waited 5 s is now refused. The load fell between those runs, so not all of the gain need be its.

**A second:** the 2 s wave then had 3,567 resets. An eviction for memory begins with unused connections, so it closed the whole queue,
which holds no memory. Those resets are gone, but that run gained nothing, because of the following.

**Since [eased](request-cost.md#the-server).** A new connection was charged about 100 KiB until its first receipt, so only some 1,400 could await one at a time. When receipts were slow, the rest
were evicted after their handshakes, and had to try again. The plain port did the same. Holding handshakes back while memory is short would save that work,
but whoever filled the memory could then lock newcomers out.

## nginx

The same 10,000 clients, over 12 s, through nginx 1.22 with four workers and 20,000 open files, at a load average of 107:

| settings | receipted | failed tries | wait, p99 |
|---|--:|--:|--:|
| `deploy/nginx.conf` | 10,000 | 0 | 4.9 s |
| the same with Debian's 768 connections, and the default backlog | 9,729 | 2,831 | 14.5 s |

That file also allows 1,024 streams, as our client uses. These clients open one each, so they did not test it.

## Again, with cheaper requests

After [the server's changes](request-cost.md#the-server), the same 10,000 clients came over TLS within 1 s, and then within 0.2 s, to one validator of four. It was a development build on a full machine.
Both times all had receipts, with no failed try. The p99 was 2,952 and 2,997 ms, the API took 4.4 and 4.5 s, and the peak was 374 MB. The lag was not recorded.

## The lag of voting, with and without a wave

25 validators ran a release build of `9322e9a` on one machine, while `tidemark load --workload quarry` sent the rated load throughout. At every other cutoff, `fresh_wave` brought 10,000 new
clients to validator 0. That client was a development build. Other work, mostly at idle priority, kept the load average between 79 and 120 on 32 cores.

| at the cutoff | validator 0's lag, in each run | the median other's | the wave's wait, p99 |
|---|---|---|---|
| no wave, 10 times | 112 to 152 ms, median 117 | 113 to 149 ms | |
| TLS, within 2 s | 145, 114, 109 ms | 153, 123, 114 ms | 2.2, 1.5, 1.2 s |
| TLS, within 0.2 s | 135, 97, 106 ms | 126, 100, 108 ms | 3.7, 3.1, 3.2 s |
| plain, within 2 s | 148 ms | 157 ms | 0.3 s |
| plain, within 0.2 s | 105 ms | 104 ms | 1.5 s |

**The handshakes cost voting nothing that we can measure.** Every client of every wave had its receipts with no failed try. All 2,215,296 submissions of the rated load had receipts too. Validator 0's memory peaked at 436 MB.
Eight of the ten batches with no wave also listed the last wave's late votes. The other two took 117 and 113 ms.

**The wave's own clients do pay.** Of the 15,000 votes that were due in the second before the cutoff, about all made that batch through the plain port, and roughly 6,000 to 9,000 over TLS.
We did not find out how much of that wait is the client's own handshakes, or how long the rated load's clients waited at validator 0.

A first attempt ran at the lowest priority by mistake, and was stopped. Its lag was 1.2 s before any wave, and up to 7 s afterwards, and its one finished wave had receipts for only 2,792 clients.

Through `deploy/nginx.conf`, with four workers and no other load, one wave of 2 s had receipts for all 10,000, with no failed try and a p99 of 7.7 s. No test in the suite runs nginx.
