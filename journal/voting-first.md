# Voting comes before the API

## The problem

The checker's overload failed now and then on a shared machine: two batches came 6.4 and 6.7 s after their cutoffs, where 6 s are allowed, and a
validator was still `busy` 9.7 s after the flood. In that scene seven validators share one core, and the flood opens up to 23,000 connections.
The API's threads competed equally with voting, so a slower core meant a longer lag.

## What was tried

We played that scene alone, with a real-time process taking a fixed share of the validators' core, as a busy host would. Each cell is one run, on a
machine whose load was two to four times its cores. It gives the worst lag, and any other check that failed. "Unanswered" counts requests that were
neither served nor refused in 15 s. The switches are in commit `d3d6572`.

| | the whole core | 40% of it | 20% of it |
|---|---|---|---|
| as it was | 1.4 s | 4.5 s | 9.8 s; 722 unanswered |
| the API at nice 10 | 0.4 s; nobody refused | 0.8 s; nobody refused | 1.4 s; nobody refused; 535 unanswered |
| at nice 4 | 1.2 s; nobody refused, then `busy` 7.4 s after the end | 2.2 s | 8.7 s; 458 unanswered |
| nice 10, and a backlog an epoch old is refused | 0.3 s | | 1.2 s; 269 unanswered |
| the same, and full sockets that waited 1 s to be accepted are closed | 0.3 s | | 1.7 s; 151 unanswered |
| that at nice 5 | 1.2 s | 2.2 s | 4.0 s; 330 unanswered |
| at nice 3 | 1.1 s | 2.6 s | 5.7 s; 191 unanswered |
| at nice 0 | 2.2 s | | 7.3 s |
| nice 10, old backlogs refused, and all sockets closed once the queue has stood for 5 s | 0.3 s | | 1.6 s; 327 unanswered; one receipt late |
| **that at nice 5** | **0.7 s** | | **2.8 s; 3 unanswered** |

## What we chose, and what each part gains

- **Nice 5** gives the lag its gain. By itself it only moves the queue from the gate into the sockets, where nobody is refused.
- **Refusing a backlog that is an epoch old** brings the refusals back, and leaves nothing to jam the gate after the flood.
- **Closing a standing queue of connections** answers the clients that were never accepted. A close costs no HTTP state.

With the whole core, the median receipt fell from 0.76 s to 0.36. With a fifth of it the scene still fails, by three requests.

We later moved to [nice 2](unread-overload.md), since at 5 a mesh did not recover from a heavy overload.

## Wrong guesses

- That more niceness is better. At 10 the API has too little time even to refuse.
- That the queue of connections was made of full sockets. Most held a request or two, so closing only the full ones left it standing.

## The cost

The gate now seldom fills in this scene, so most runs of the checker see no proof of a jam, where they saw hundreds. The simulator and the unit tests still
cover jams. The two new refusals are two more rules for admission, which has too many.

## At the rated load

We feared that a lower priority, or closing connections that stand unaccepted, would cost honest clients. So we ran
`bench --workload outcomes --epochs 3 --rtt data/world-rtt.csv`, which has 40,000 connections, three times each in turn on a quiet 32-core machine
without AVX-512. Every submission was receipted and on time in all six, and none was refused as `busy`.

| | receipt p99 | worst lag | validators' cores |
|---|---|---|---|
| `81a23fb` | 577, 801 and 842 ms | 812 to 997 ms | 12.9 to 13.6 |
| `db73853` | 559, 638 and 651 ms | 724 to 774 ms | 12.7 to 13.3 |

In the checker's overload, no reply proved a jam, against 120 with the API's threads put back to their usual priority (one run each). So when the
processor is the bottleneck, a refused client now asks f more validators, and the checker's two checks of jams see no real one.

## Our own clients' checks

The API gives way, but the signature checks of its submissions share one queue with those of peers' parcels. We tried giving them threads of their own, at nice 5. With four validators on two cores and
`wave --singles --scale 0.7`, the worst lag was 253 ms against 257, in one run each. That load did not bring back the 7 s lag of [the field](field.md), so the trial shows nothing, and it was not adopted.
