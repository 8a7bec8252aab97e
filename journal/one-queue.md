# One queue at the door

## The problem

A vote passed three queues in one validator, each with a rule of its own: the [ration's](wasted-work.md), the [waiting room](waiting-room.md), and the leftovers that the lane had no
room for. The API held a second copy of the room's rule, and the simulator ran neither that nor the ration. Most of our bugs under load came from two of these meeting.

- A new connection held its loan from the ration until its votes were packed. So behind any queue, 4,096 votes were all that newcomers could have waiting, and the rest were refused
  after a second. A crowd that fails over is all newcomers. One more rule moved them to the shorter line, and back again if that turned them out.
- Forgeries waited in the room unchecked, and [passed for a queue](bugs/load/forgeries-pass-for-a-queue.md).
- So did copies of votes that another lane already held, although they needed no place.

## The design

[The manual](../docs/overload.md) describes it. The one real change is the order: **signatures are checked before anything queues.** The rest follows from that.

| because | this went |
|---|---|
| a deposit comes back within a beat, whatever the queue | the choice of lines for newcomers |
| the protocol says which bundles are genuine and new | the API's table of recent receipts |
| only bundles that need our lane are queued, each with its class and deadline | the list of leftovers, its second expiry, and routing it all again at each beat |
| the rule is one function, and the rate limit reads no clock | the API's copy, and the ration's tasks, semaphores and wakers |

The window's control law is as it was. It had been tuned against two dozen cases, and its tests moved to the new crate with the same numbers.

### What it changed in the simulator

These are single runs of the simulator's tests, with the clients from before [the one rule](one-rule.md). They show all the changes on this page together.

| | before | after |
|---|---|---|
| a stranger with 20,000 keys: honest votes counted | 98.0% | 100% |
| a wave that queues: receipt p99, ms | 1,087 | 1,085 |
| a wave whose eight busiest validators fail: p99 | 2,243 | 2,071 |
| a wave with f frozen and one slow: counted | 99.85% | 99.94% |
| a late wave on a slow mesh: counted | 99.52% | 99.49% |
| a quarter of the votes in the last 200 ms: worst lag; those counted; p99 | 528; 99.1%; 433 | 507; 98.8%; 459 |
| an overload that validators cannot read: the third epoch after it; worst lag | 86%; 4.5 s | **69%; 6.7 s** |

So a mesh that is short of processor time carries no more than it did. The last row is [an open bug](bugs/load/unread-overload-outlasts-itself.md), and got worse. Copies now skip the queue, and when
their patience ran out they joined it with no deadline, and moved on from epoch to epoch. A cutoff now ends their wait too, if the window is full. With that and the newer clients, the row is 82% and 3.5 s.

The one overload that we played on thin links [collapsed](bugs/load/overload-on-thin-links-collapses.md), for an older reason that has since been fixed.

### Size

| lines of code, without tests or comments | before | after |
|---|---|---|
| the room, window, requests, admission, ration and worth | 795 | |
| the crate, of which standby is 54 | | 748 |
| the API's part, and a connection's account | 288 | 386 |
| the rest of the desk: screening, routing, crowds and packing | 1,261 | 1,484 |
| **in all** | **2,344** | **2,618** |
| named timers | 2 | 2 |

**We meant it to shrink, and it grew by 12%.** About 130 lines are new behaviour: standby, the bound on replays at the cutoff, and the header for late votes. Packing could not move to the crate, since it needs the lanes.

### Options

These were weighed by argument.

- **The rate limit inside the state machine.** It is less code, but a flood would be parsed, and would pass through the voting thread's inbox, before it was held. So the API runs it, and the simulator has a door of its own with the same parts.
- **The pace near the cutoff in the forecast.** A flood would then have honest votes refused, which in fact pass it by taking turns. So the forecast knows the window and the lead, and not the pace.
- **Letting each bundle come twice for free,** so that an honest retry is no replay. A test showed that this doubles what a replayer earns. Instead we forget a bundle when we turn it out.

### Wrong guesses

- That a cutoff could simply refuse all that is left. In a rush, ten votes of submitters with more than five then got no receipt, where they used to get a late one.
- That the simulator's one queue for reading could stand for the sockets' backlogs. A real server knows only of each connection's own. With that, a late wave on a slow mesh had 98.7% counted, and it had 99.5% before.
  So the rule for a backlog, where it does apply, may well cost a fleet some votes of a late wave.

## Standby

After an outage, clients have spent their retries, or are waiting to try again. So a validator keeps what it refuses for want of a quorum. The danger is that each client has left its vote with nine or more
validators, and all of them pack it when the quorum returns. So all validators sweep one ring of submitters, each from its own point, and take a round trip and two beats to reach the next one's point. With 25 validators
around the world that is about 7 s for the whole ring. By arithmetic, 97% of the votes that nine of them hold are reached in the first 2 s.

In the simulator, nine of 25 froze for an epoch, and returned with 9 s of the next left. Its 8,976 votes had each been refused by four validators, and their clients had given up. All were counted, at 24.6 deliveries each, where 24 is the least.

*Wrong guess:* that every refusal of a whole request should keep its votes. A validator that is only behind would pack again what the others had already served, so it keeps none.

Votes on standby are unchecked, since the registry may be out of date. A forger can fill it, and it then gains nothing, but costs one worker at most.

### On real processes

Seven validators served 6,000 clients of `crowd`, each with connections of its own. Three were down for nearly five epochs. Each case ran twice, in a development build on a busy machine, and every audit was clean.

| what returns | left of the epoch | its votes counted (the aim is 99%) | connections a client, two epochs later |
|---|---|---|---|
| all three, which were frozen | 6 s | 100% | 1.9 |
| one of three that were killed | 9 s | 100% | 1.7 |
| one of three that were frozen | 9 s | **97.1 and 96.9%** | 1.8 |

In the last case every vote got a receipt, but with a p99 of 10 s. We suspect that the late ones lay with the two that were still frozen, where no standby can keep them, and have not checked that.
The next epoch counted all. We played no outage longer than a minute.

## In an overload of the processors

The checker's overload puts seven validators on one core, with 3 s epochs. We played that scene alone, with a load average of 90 to 190 on 32 cores.

| | runs | median receipt | usual lag | last `busy` after the load ended (6 s are allowed) |
|---|---|---|---|---|
| `20459948` | 6 | 0.4 to 0.7 s | 0.5 to 1.3 s | at most 1.9 s |
| the one queue | about 25 | 0.8 to 1.3 s | 1.3 to 2.2 s | at most 4.3 s, and over 3 s in four runs |

**So this is worse than it was, and we found no cure.** Both list 15,000 to 20,000 entries an epoch. Swapping the two releases' load programs showed that most of the difference is the server's.
The API now reads and refuses twice as many requests, and takes 39% of the core where it took 32%. We think that the ration's loans used to hold it back.

The last `busy` comes from a burst of late votes. In one trace, the small steady load had been stuck behind the flood for four epochs. Its 6,700 votes then came within a second, 3.4 s after the flood's end, and were a true queue.
We did not find what releases them so late.

| tried, once or twice each | result |
|---|---|
| no room in the window for a hidden delay; or a window that narrows in an epoch's last third too | no change |
| late votes leave a full window | no change |
| the API at nice 5 | lags of 1.4 s, and nobody `busy` after the end. Not taken, since [a mesh then did not recover from a heavy overload](unread-overload.md) |

The scene has little to spare. A line of logging for each request, in the thread that votes, made the worst lags of three runs 5, 13 and 17 s.

We have no sound figure on real processes for three and ten times the capacity. One run of `tests/overload.py` counted 28 to 43% of the capacity, and had not recovered three epochs later. But its core was shared with other work,
so that even its calm first epochs counted 62% and nothing. [The older figures](../docs/performance.md#overload) miss the aim too. In the simulator, with thin links as the bottleneck, [the aim is met](bugs/load/overload-on-thin-links-collapses.md).

## The end of the cutoff's overtime

A lane stays open while a rush is still being read, and closed at the first pause. Under load there was never a pause, since one request in a hundred comes late. Now a rush goes on only while 1/128 of what is waiting arrives
in each pause. We did not ask the sockets whether they had been read up to the cutoff, since the simulator could not check that.

## Work by request

A request's answers are found by index, where each vote took several searches of a tree. Whether we have a quorum is judged once for a run of requests, and not with seven passes over the peers for each. We have not
measured either. Each vote still gets a receipt with a path of its own, which the API then shortens.

## What it costs

- Whatever is admitted is checked, even if it is turned out later.
- While the window is full, votes that have been set aside get none of it.
