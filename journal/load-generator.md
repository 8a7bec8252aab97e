# The load generator: independent submitters on one machine

## The problem

Real submitters have machines of their own. Ours share a process, and we saw the load run 7 s behind its
schedule, so that a run measured the load as much as the mesh. Submitters shared three things: a thread that
signed, a thread that sent, and connections that hold back any request past 1,024 unanswered ones. The report hid
the damage, too. It left those who got no receipt out of the waits, and a total hid a collapse and its recovery.

## How we knew

We added one submitter to a fifth of `quarry` on seven validators. For 14 s it sent 6,000 new submissions a
second, far past its quota, so each was refused and tried again elsewhere. These figures leave that submitter out.

| the other 8,000 submitters | before | after (`da362d4`) |
|---|---|---|
| wait for a receipt, median and p99 | 207 ms and 10,168 ms | 31 ms and 53 ms |
| behind their schedule, p99 | 526 ms | 2 ms |

The validators were the same in both runs. All ten seconds were the load's own doing.

## What we chose

**A flood gets senders of its own.** A submitter that sends more in an epoch than its quota is moved, for good,
to threads and connections that ordinary submitters never use. The planner can tell that from the trace, before
anything is sent. Two other cures were weighed by argument, and not built.

- *Move a submitter once it has been refused.* In an overload everyone is refused, so everyone would be moved to one
  crowded place, and the mesh's recovery would not show.
- *Let first tries go before retries.* That holds back the very retries that an overloaded mesh must survive, and
  so makes it look better than it is. An ordinary submitter's retries cost too little to matter alone. When
  everyone's together are more than the machine can send, no order of work helps, and the report says so.

**Connections multiply.** A sender opens another set when 512 requests are unanswered, well before the client
library would take a validator to be hung. The limit is 5,000 connections, because of the limit on sockets. An
overload of several times what the mesh can carry needs the load on several machines.

**Signing is nearly free.** It took a quarter of the load's CPU at 100,000 a second. Signing a whole run ahead of
time would hold 2 GB for 25 epochs of `tenfold`, and can't begin before the genesis exists, since signatures cover
its hash. But the load's keys are public anyway, so its nonces need not be secret. Each is the sum of three from
tables, which replaces a multiplication on the curve by two additions. One nonce for each submitter would be cheaper
still, but then half of every signature would repeat, and a transport that compressed would look better than it is.
The signing threads are gone.

**The report judges the load.** An epoch can't be trusted if over 1% of its submitters ran more than 100 ms late.
It counts submitters and not requests, or one flood would condemn a run whose other figures are sound.

## A connection for each submitter

Under `outcomes`, 40,000 connections pass through links, and each then takes three sockets. So `bench` starts a
`tidemark load` for every 1,250 submitters, each with links of its own. One loopback address is enough: the busiest
validator has about 10,500 clients, and there are 28,000 ports.

## What the new measures found

Two tests on seven real validators were written before the mesh's clock and its streams of lanes, and failed then.

- **Stepped clocks.** With pairs of clocks stepped in turn, half the batches came over 8 s early, and 34% of the
  submissions were receipted. Correcting slow clocks cost no receipt, because clients failed over, but validators had
  refused 4,890 as `busy`. That is why the report now has `refused_by_validators`, and the test reads it.
- **Agreements of 15 s.** On 32 cores, at 6,800 a second, each validator was sent each submission 1.57 times even
  after it had settled, against the test's limit of 1.25. At the 425 a second that the test sends on two cores,
  the old protocol passed, so only a larger machine guards against this.

## Waves

At a crest the load ran late, and we wanted it to cost less than the API that it drives. We sent `wave --scale 2 --connections 100` from four cores
to four validators on sixteen others, on an AMD EPYC without AVX-512. Each figure is the range of three runs, taken in turn.

| | behind its schedule, median | and p99 | the load's time for a request | the API's |
|---|---|---|---|---|
| before (`ac159f3`) | 13 to 25 ms | 91 to 131 ms | 128 to 145 µs | 89 to 99 µs |
| signed ahead of the crest | 6 to 11 ms | 64 to 149 ms | 145 to 154 µs | 100 to 106 µs |
| and one system call for all of a connection's waiting requests (`8f289a8`) | 6 to 11 ms | 50 to 87 ms | 148 to 151 µs | 103 to 104 µs |

We kept the signing ahead, which halves the median delay and costs about a tenth more time. Joining the writes saved no processor time, and its p99
overlaps the row above, so we took it out. The switches for the senders' threads are in `dcf1d4e`, and their figures were lost.
The load still cost more than the API. [request-cost.md](request-cost.md) goes on from here.

## Wrong guesses

- We took signing to be the load's main cost. Sending is: HTTP/2, the allocator and system calls. At 45,000 a
  second on a busy machine, the load took 2.2 cores before and 2.4 after, which is within the noise there. Preloading
  mimalloc gave 2.3.
- We first gave each process 2,500 connected submitters. On a machine that was short of CPU they hedged, kept three
  connections each, and ran out of sockets. With 1,250 they still did, on a machine that other work had swamped.
  No number is safe from a collapse, so the load now stops with an error when it happens.
