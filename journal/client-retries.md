# Clients that retry from a budget, and believe only f + 1

[Spreading](spreading.md) has since changed whom clients ask, and when, and [one rule](one-rule.md) has replaced the budget.

## The problem

A client must get past eight validators that hang or lie within 2 s, so it must be ready to ask nine. But
every copy that is packed costs 24 deliveries, and when the whole mesh is slow the copies keep it slow. With
2.9 s more on every link, `bench` made 94 deliveries a submission.

The first cure was one factor for a whole `Client`, which stretched the waits while even the quickest receipts
were slow. It had two faults.

- A lying first validator could answer just before each hedge. Nobody else was then asked, so the liar's times
  were the only ones seen, and 120 requests took the first hedge from 0.7 s to 7 s.
- It learned in steps of 2%, so it worked only because the load shares one `Client` among thousands of
  submitters. A real snapshotter, with one request in 12 s, would need over 20 minutes.

## The rule

It takes f + 1 validators to make a submitter more patient, and one receipt to make it less so.
[The API page](../docs/api.md#failing-over) lists what follows from that.

| | before | now |
|---|---|---|
| memory | a shared congestion factor; sets of failed and of silent validators; a timer for "swamped" | for each submitter: who is strained and how slow; a budget; how long to stay away from home |
| pauses | two series, each with a first and a longest | one, ended by the budget |
| timing constants | 10 | 3: 700 ms, the second hedge as a share of that, and how long losers linger |
| other constants | 3 | 4, which all count requests |

So there are far fewer timers, but about as much memory, and the code is no shorter.

## The figures

They come from the model in `crates/client/src/failover/tests`: the real failover in paused time, with 4,000
independent submitters and world round trips. Its validators are scripts, and a refusal costs them nothing.
The old rule is the one at `4fea194`, put into the same model for one run. "Shared" gives it one factor for all
the clients of a validator, as the load did; "alone" gives each submitter its own, as in real life.

| | old, shared | old, alone | now |
|---|---|---|---|
| 8 busiest frozen: worst wait | 2.28 s | 1.97 s | 1.84 s |
| receipts take 6.5 s: copies packed, in the 14th slow epoch | 1.13 | 12.6 | 1.00 |
| the same, in the first slow epoch | 10.6 | 13.0 | 9.0 |
| receipts take 1.3 s: the 14th and the first | 1.00, 1.7 | 2.0, 4.5 | 1.00, 5.4 |
| 1.5, 3 and 5 times too much: requests for each first try, in the 15th epoch | 4.9, 6.1, 6.2 | 5.8, 6.3, 6.2 | 1.09, 1.01, 1.00 |
| the same, if gates never queue | 5.1, 6.2, 6.4 | 5.1, 6.2, 6.3 | 1.54, 1.24, 1.16 |
| the same, in the first epoch | 7 to 11 | 7 to 11 | 6 to 11 |
| p99 in the first and second epochs after an overload | 293, 293 ms | 293, 294 ms | 597, 295 ms |
| a 60 s outage ends, with 10% to spare: receipted in the next two epochs | 84%, 98% | 78%, 88% | 100%, 100% |
| the busiest refuses a third: worst wait, and requests for each first try | 492 ms, 1.09 | 486 ms, 1.09 | 490 ms, 1.04 |

**What is not cured.** A submitter cannot tell the start of mesh-wide trouble from eight bad validators until it
has tried nine. So the first epoch of a slow spell still costs nine copies, and the first two of an overload
cost 3 to 11 requests for each first try. A submitter that has spent its budget gives up after one `busy`, and
just after an overload that `busy` may be a liar's. It also hedges at 1.4 s for four requests after any
mesh-wide trouble, so the 2 s bound does not hold then.

## Was the collapse at 100,000 a second the library's fault?

Only in part, as far as we can tell. The table shows its part: in any overload it made five or six requests for each
first try, for as long as the overload lasted. But taking that away did not cure a small copy of the collapse. We ran
seven validators and the load together on three cores of a busy machine, in the test build, at 30,000 a second for four
epochs of 6 s. These are single runs, and only hints.

| | receipted |
|---|---|
| the old library | 27% when the run was cut off |
| the new one | 16%; and 20% with the mended load and a later server |
| the new one, believing `too_late` at once | 35% when the run was cut off |

Lag stayed under 0.6 s. In the two runs that finished, the validators counted no `busy`, and the load itself ran up to
33 s late, so that most of what it sent was refused as `too_late`. So the process that sends was starved, and it never
sheds its own backlog. The library added to that by asking f + 1 validators before it believed `too_late`; one is now
enough if the client's own clock agrees. The run at full size, with clients on machines of their own, is still to do.

## Options, and wrong guesses

| option | |
|---|---|
| a plain budget for all retries, as in gRPC | not built: one lying home validator would drain it, and then deny all service |
| probing validators with a cheap request before sending a copy | not built: a liar answers the probe and sits on the copy |
| hedging 1, 2, 4 and then 9, as before | the last steps came quicker than any answer, so they saved no copies, and the ninth was asked too late for a far client |
| **f + 1 for free, then a budget** | chosen |

- *Wrong guess: only `busy` shows overload.* After an outage the model stayed at 76% receipted for good. A full
  queue made receipts just overdue, each was hedged, and the 45% of copies kept the queue full. Overdue
  validators now count as strained, and a submitter stays slow to hedge for four good requests.
- *Wrong guess: any receipt should clear a strained validator.* With gates that refuse promptly, 1.5 times too much
  then cost 1.8 requests for each first try. Only a prompt receipt at the first try counts now.
- *Wrong guess: always stay with the validator that worked.* After an overload that left the p99 at 514 ms for a
  second epoch. But never leaving a busy home let a lying one keep its client cautious for ever. If others are
  strained too, a client now leaves for one request, and only after a second refusal.
- *Wrong guess: a fixed number of requests away.* All of a frozen validator's clients came back in the same epoch.

## Going back to a validator that failed

A client leaves a silent validator for 1 or 2 requests, then for 2 to 4, and so on up to 16. Each return used to cost the full 700 ms before
the hedge, which is about five of its first 25 requests. Now the client asks its substitute at the same moment. In the model, with the eight
busiest validators silent, the p99 of all clients is 1.68 s in the first epoch and at most 700 ms in each later one.

The first version judged the old validator by the race alone. A healthy one that lost by a few milliseconds was left again, and 6% of clients
were still not settled at home 25 epochs after it woke. A prompt answer now counts even if it comes second.

**This does not reach 500 ms.** The first meeting with a silent validator still costs a hedge, and so does each meeting with a liar that
serves one request and sits on the next. A substitute is also drawn at random, to spread the load, and may be 300 ms away. Only asking several
validators every time would cure the first two, and that multiplies the mesh's work. We did not measure this change on real processes.

## Readers, and Python

Readers waited for each server in turn: eight that hung cost a read 4 s and a follower 40 s, and a server that gave
each batch 4.9 s late kept its follower. Silence now doubles the number of servers asked, and a follower stays with
the first to deliver. The price is up to f + 2 streams for each follower while batches are over 2 s late.

Python's blocking sockets time out on silence only, so no deadline could end a reply that dripped. The package now
runs on asyncio and `aiohttp`, where any wait can be cancelled, and the blocking `Client` wraps it.
