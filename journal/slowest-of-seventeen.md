# The slowest of seventeen

## The problem

With 8 of 25 validators down, [a tenfold wave](field.md#a-second-trial) had a receipt p99 of over 4 s in every epoch, on machines that were not full.
When the 8 returned at a crest, it lost 0.5% of its votes. Times below are in ms.

## What the field's traces showed

Every parcel then waits for the slowest of the 17, **except that validator's own.** So its window stayed open, and it drew the clients. It sent 270 Mbit/s while
the others sent about 50 each, and the mesh ran at a third of its pace. *Wrong guess:* the return lost the votes. That collapse began three seconds
before the 8 answered, in the epoch with the latest crest, and lasted until just before the cutoff.

Four things in the validator fed it, and two in the client. The shares of lanes and of clients here are computed.

| cause | change |
|---|---|
| The window counted our backlog only once it was longer than our own flight. The backlog was also the ninth longest wait of 16 lanes, of which we check eight. | Heartbeats tell a validator its **holdup**: how much longer the sender waits for it than for most. It adds twice that to its flights. `40ca20f` |
| Its clients slowed its driver to 12 to 40 steps a second. Each step could start about one parcel of each peer, and 25 came a second. | A backlog runs as one job. `688224d` |
| Checkers were the next eight by number. With 0 to 7 down, validator 8 checked 13 lanes in one epoch, and validator 16 three. | A loaded lane counts only live peers. `bd3c364` |
| Frozen checkers were replaced by their frozen neighbours. | It prefers peers that have acked. The same commit |
| Clients avoid strained validators, and dead ones are seldom listed. So half the retries went to them, and each doubled the pause. | Such a try is free. `eca56cc` |
| For the same reason, a third of lone clients began at a frozen validator in every epoch, and a quarter of those sent their copy to another. That made the p99 two hedges and a queue. | A strained client mostly stays, and sends its copy to the last that served it. The same commit |

## In the field

Two runs before and one after, on different machines. The draft also had the allocator keep its pages, and changes to admission, so not all the gain is from these changes.

| `wave --scale 10` | counted before | p99 | counted after | p99, and by epoch |
|---|---|---|---|---|
| 8 frozen | 99.95%; 99.78% | 4,220; 6,355 | 99.9996% | 2,972: 855, 3,401, 1,971, 1,857, 3,258 |
| 8 killed, and back | 99.52%; 99.54% | 4,958; 4,747 | all | 2,752: 3,260, 2,997, 1,979, 2,487, 1,004 |

## What each change to the validator gains

`DOWN=8 FLEETS=75 cargo bench -p tidemark-protocol --bench wave` gives these p99s, which are only a model's. Its clients send no copies, so it
shows a hog but no collapse. In the middle column the laggard steps only every 50 ms, by a patch that was not kept. Single runs differ by a tenth on any small change.

| | `LAGGARD=100` | slow steps | `LAGGARD=130` | its share of clients there |
|---|---|---|---|---|
| before, with checkers as uneven as in the field | 1,964 | 4,398 | 3,558 | 1.35 |
| even checkers | 1,780 | 4,418 | 3,380 | 1.34 |
| and a backlog as one job | | 2,764 | 3,068 | 1.29 |
| or the holdup | | 3,346 | 2,648 | 0.87 |
| **all three** | 1,596 | 2,212 | 2,864 | 0.86 |

With none down, it went from 1,054 to 986, and was 1,014 when eight peers reported the greatest holdup. With `DOWN_AT=15500`, preferring peers that have acked took 2,052 to 2,000.

These lost.

- **Adding the backlog to the flight** changed nothing, since it read 0 while peers waited 250 ms.
- **Reporting how late each ack is** gave 2,426 to 3,078 in the last case, and blamed the quickest machines too. Nobody acks a long tail until the laggard has stored it.
  Taking off the delay that peers share then hid the laggard (3,208). So the holdup goes by storing.
- **Four times the holdup** was no better than twice.
- **The ninth greatest report.** Eight liars could make that the greatest honest one. Now they can do no more than by silence.
- **Even checkers for light lanes too, and one job for any long queue.** Two of the simulator's tests then failed, with 30.1 deliveries for 30 and a lag of 815 for 800.
  Both pass very narrowly in any case: with every change off but a longer heartbeat and another order of jobs, the lag was 804. So light lanes and fresh queues are as they were, and the heartbeat kept its size.

## What each change to the client gains

Single simulated waves of 8,000 submitters, three quarters in fleets, on processors 44 times slower. The 8 freeze at the second crest.

| | p99 in that epoch | the next | the one after | its longest wait |
|---|---|---|---|---|
| before | 5,076 | 3,879 | 3,713 | 6,386 |
| staying | 5,139 | 3,664 | 2,863 | 6,356 |
| a draft of the copy to the last server, without staying | 4,958 | 3,699 | 3,141 | 7,104 |
| **both, and the validator's changes** | 5,059 | 3,118 | 2,551 | 4,177 |

In a scripted wave that clears 2 s before its cutoff, 112 of 500 votes were lost, and none once a try at a dead validator was free. Live validators refused 14% more often.
At 56 times slower, with 8 killed and a laggard, that alone took the votes with no receipt from 2,801 to 76, and all the changes to 32.
Its first form asked dead validators without pause once everyone had been asked. A review found that.

- *Lost:* **a fleet's copies to the last server too.** Liars can always be that one, and a test of liars lost a vote.
- *Lost:* **staying after a retry.** A lasting overload had 1.21 asks a request, where 1.2 are allowed.
- *Lost:* **a fleet doubts a validator that has served nothing for 700 ms while f + 1 have.** In the epoch of the freeze, the fleets' votes that took over 3 s
  fell from 7.1% of all to 4.9 at 39 times slower, and not at all at 44. It cost 3 to 5% more deliveries with none down. A narrow window can also be that long silent.

## The price

One simulated epoch of overload, with none down, had 74.9% counted before and 73.3% after. The next had 99.4 and 99.0%. With any one change off it had 73.4 to 75.7%, so we cannot tell that from chance.

A liar that serves within 2 s can now keep a strained client for about eight requests, where it kept it for one. The parts grew by about 140 lines, and lost no rule.

## Open

- **The epoch of the freeze is no quicker in the simulator.** A fleet waits up to 2.5 s for a validator that has just frozen, and then joins the longest queues.
- A validator that is slow only to check, and quick to store, shows no holdup.
- Only the benchmark follows a holdup from the heartbeat to the window. The tests cover each end.
- A lone client's first slow wave still costs nine asks.
