# The epoch in which a quorum returns

## The problem

An outage of three epochs outlasts the open ones. The present epoch then opens only when the oldest batch is final, because that batch fixes its terms. In the field this took 8.3 s from the thaw of the
seventeenth validator, against 1.6 s without a crowd, and the epoch counted nothing.

## Where the time went

We put 17 live validators on one core, with 4,200 lone TLS clients, and read their logs. The thaw comes 2.4 s into an epoch.

| from the thaw | the old clients | the new clients, before the cures below |
|---|---|---|
| until the thawed validator had all its links | 9.8 s | 6.5 s or more |
| until the old batch was anchored | 11.9 s | 9.2 to 22.6 s |

So it was not the agreement. A frozen process's socket keeps every call that its peers make, twice a second each. In one run the thawed validator answered 1,400 of them with handshakes, long after their callers had given up. Its listener
also yields before each call, and on a busy thread that took about 100 ms. Live calls waited behind those, and timed out after 500 ms. Every link came by a call from a new port.

A profile showed one more cost. To decide whether to sign its refusals, a validator counted the registry's keys at every step of an outage. With 240,000 keys, that was three tenths of the protocol's thread.

## The cures

| | the old batch was anchored after | the epoch counted |
|---|---|---|
| before, in five runs | 9.2 to 22.6 s | 0 to 2% |
| a QUIC retry for an address's second call within a second | 13.7 and 13.8 s | nothing |
| the same with no yield for a retry, and no counting of keys | 10.9 and 11.2 s | nothing |
| **a retry for every waiting call once over 16 wait,** and no counting of keys | **4.6 and 7.6 s** | **all, and 57%** |

The machine was busy, so only the last step is beyond doubt. *Wrong guess:* that a rate would tell a backlog. A starved listener takes over a second for 16 handshakes, so every call was its address's first.
The length of the queue needs no clock. A live caller pays one more round trip, and only in such a burst.

**The standby's sweep.** A member of a crowd leaves its vote with one validator. That validator took 25 round trips to reach all of its own, which is 10 s around the world. Each lap now goes further than the last, so it takes seven.
Clients that leave a vote with four validators pay for that: each vote was delivered 28.8 times in the simulator, against 24.5. We could not measure the gain by itself, since the epoch opened too late in those runs.

**Holding a vote until its epoch opens** would give its client a receipt. [It was tried before](bugs/load/epoch-opens-too-late.md), and the copies spoil it. So such a vote is refused, with [signed refusals](signed-refusals.md), and stays on standby.

## What is left

In the field, with the new clients and the faster sweep but before the other cures, the epoch of the return counted 73% of 300,000 clients. We read this from samples that were half a second apart:

| | took |
|---|---|
| the links | under 1 s |
| the thawed validator fetched and checked the lanes of the lost wave, and sealed | 1.5 s |
| a bare quorum agreed on that batch, with the machines half idle | 2 s |

That left 5.5 s, and those machines need about 7 s for such a wave. Opening an epoch before the old batch is final would take a change to the protocol, and we did not try.
