# The gate

[A window and a waiting room](waiting-room.md) have since replaced it.

## The problem

The gate of [overload.md](overload.md) shrank a window while acks took 400 ms longer than heartbeats explained. That had three faults.
Heartbeats queue in a full uplink too, so the target rose with the queue. A slow disk or a longer link looked like overload, and the cure
was a floor of 1,024 waiting submissions. With that floor it could not hold a wait of 1 s at a capacity of 1,000 a second, and its
tests had been moved to 4,000.

## A first answer: rounds

The limit is not searched for but computed. By Little's law, the number that may wait is the rate at which they are being answered times
the wait that we want. One round gives it, and it is right whether the bottleneck is a processor or an uplink.

The hard part is to know the wait when nothing queues. We considered three ways:

| option | why not, or why |
|---|---|
| the round trip of heartbeats | it includes the queue that we are trying to remove, and leaves out disks |
| the shortest wait of the last 10 s, as BBR does | under lasting overload the queue never drains, so this climbs by the slack every 10 s |
| the shortest wait ever, raised when halving the intake does not shorten it (kept) | it costs three or four round trips of refusals when links really do get slower |

In the model, five times too much is shed at capacities of 1,000, 4,000 and 40,000 a second, with over 90% of the capacity used and no
wait over 1 s. The floor is now one request, 256 submissions.

## On separate machines

[figures-with-the-gate.md](figures-with-the-gate.md#on-the-real-internet) describes the machines, and has the latest figures. These are single runs of 5 to 8 epochs.

The gate first opened after any round that refused nobody. That failed in two ways. The API's door refuses on the gate's behalf, so in the
middle of an overload the gate saw no refusal, opened, and let 16,000 wait. And on a narrow link it was open again for each cutoff's rush.
What was still queued at the cutoff missed its quorum, was sent a second time, and kept the agreement waiting.

| option | links of 50 Mbit/s: worst lag, receipt p99 | overload: worst lag once it has begun | commit |
|---|---|---|---|
| open after a round with no refusal | 1,089, 1,118 | 7,300 at 1.2 times | `0331f48` |
| keep the limit for an epoch | 1,105, 1,096 | 7,346 at 1.5 times | not kept |
| that, with almost no queue just before the cutoff | 806, 631 | 3,456 at 3 times | `998e38b` |
| that, with the limit doubling in each calm round (kept; 15 epochs) | 760, 598 | 4,421 at 1.5 times, 7,120 at 3 times | `1886f72` |

Keeping the limit was not enough by itself: even a queue that meets the goal is too long at the cutoff. The third option failed the checker's
`overload_ends_with_the_load` on a busy machine, by refusing the retries that came seconds after a flood. On an idle machine both it and the
fourth passed, so only a unit test shows that the fourth cures that. It may cost some lag under overload; our runs are too few to say.

**Whose fault is the collapse at the start of an overload?** Mostly the client library's, which spends about 13 tries for each submitter before it
believes that all are busy: 8 free ones and 5 from its budget. At three times the capacity, on-time receipts fell to 22% of it, and rose to over
100% once the budgets were spent, with nothing else changed. At 1.5 times the same dip came while the load ran on time, so it is not the load's. The
validators' part is that a refusal is not free: at 6,000 a second it took 0.15 of a core, and as much again in the tunnel. They also let in about
two seconds of the flood before the gate shuts, which costs that cutoff 4 to 8 s of lag. Two cures are untried. A `busy` that f + 1 have given
could buy no retries. Or a `busy` could carry signed proof that f + 1 are busy, so that one try would do.

On one-core machines the tunnel's cost for each refused packet starved the validator, and on-time receipts fell to a third at 1.5 times. And an
anchor log that shared a machine with the clients added up to 7 s of lag. Both were faults of our set-up, and the final runs avoid them.

## Wrong guesses

- A round first lasted as long as the last wait. At the start of an overload the wait grows, so the rounds grew too, and the gate let in
  15 s of work before it shut. Rounds are now 400 ms until there is a limit.
- Two slow rounds were not enough to tell overload from a burst, whose queue takes longer than that to drain. The queue must also not be shrinking.
- Raising the goal and letting the limit grow back by itself was too slow: at a 2 s round trip the gate stayed at its floor. The limit now
  goes straight back to what it was before the cuts.
- On separate machines, with 2.9 s more on every link, only 7% were receipted in the second slow epoch, and all from the sixth. That is the
  price of finding out by trying.

## Refusals that came back after an overload

On a machine with little to spare, refusals stopped a second after a flood, and came back from about 4 to 8 s. The independent checker
allows 6 s. We took it for a wave of retries, and tried three cures for that. All failed.

| tried | late refusals in the checker |
|---|---|
| widen the limit with each calm round | 14, in one run |
| never shut the gate on a queue of under 1,536 | 1 and 9, and once lags of 7 s: the bottleneck is shared, so short queues add up |
| a client that believes the mesh busy does not double its pause | 6 and 9, at the same times |

Then we read `tidemark_busy_total` and the sockets once a second, which we should have done first. The gate had little to do with it.

- The flood's clients had died, and left 23,000 connections behind, each with requests unread. The validators served those for five seconds.
- Meanwhile the living clients' connections waited their turn, with 11,000 old requests in them. Half of those were then served at once.
- The API's door still had its ceiling from the overload, since only receipts raised it. It refused fresh requests although the gate was open.

Each row adds to the one before. These are single runs of the checker's overload scene: seven validators on one core, in the test build.

| | the dead connections were gone after | the last refusal came after | worst lag in the overload |
|---|---|---|---|
| before (two runs) | 6 s | 0.9 s, by luck, and 7.6 s | 6.0 and 3.5 s |
| a connection whose client has hung up is dropped unread; the gate below | 4 s | 5.4 s | 2.0 s |
| stale requests may fill only half of the gate; the door soon forgets; a newcomer with a backlog gets no free turn | 2 s | 3.4 s | 1.5 s |

That removed a mechanism: a backlogged connection used to be refused in every other second.

## What we chose in the end: every receipt measures

Rounds were slow in both directions. Three had to pass before the gate shut, which let in two seconds of any flood. And when every link
became 2.9 s slower, each round lasted 6 s, so that finding out by trying took five epochs or more. The test of a 15 s agreement
failed on that, with 94% receipted in the eighth slow epoch.

Little's law needs no rounds. A submission knows how many were waiting when it came, and how long it waited, and the quotient is the rate.
So the gate now shuts with the first slow receipts if the queue is already deep. To tell a longer link from a queue it asks the heartbeats,
which we had rejected because they queue in a full uplink. But no router holds a packet for over a second, so a round trip above that is
distance. A smaller change is learnt when the desk is nearly empty and still slow.

| for the wait when nothing queues | |
|---|---|
| the shortest wait of the last epoch, relying on the empty queue at each cutoff | built, and dropped: in the model a step from 200 to 500 ms was refused for up to 24 s |
| any wait at a nearly empty desk, capped by twice the heartbeats' round trip (kept) | it settles in a few round trips |

*Wrong guess: a submission that had few ahead of it met no queue.* The first of a wave shares its parcel with the rest of the wave. The
desk must be nearly empty when the receipt comes, too.

In the test of a 15 s agreement, on one machine, the clients went without 234,000 receipts with rounds and without 8,700 now. Every
submission is receipted from the third slow epoch on.

**The hold had to go.** We had kept the rule that leaves no queue at the cutoff for an epoch after any jam, which had won us the row with
narrow uplinks. But its own refusals counted as a jam, so it renewed itself for ever, and refused exactly the votes that matter most.
With a rush at each cutoff it refused 25,000 an epoch, and with slow disks 26,000, with no overload at all. It now lasts only as long as the jam.

That has a price where a validator's own uplink is the bottleneck. There, refusing a rush helps, since other validators can take it. With
uplinks of 50 Mbit/s the worst lag rose from 760 to 1,122 ms, and the receipt p99 from 598 to 1,101. A rush is over before its first
receipt comes, so only a memory of the last cutoff could tell the two cases apart, and liars can shape that memory. `9953f9b` has the hold.

## A refusal that proves itself

Up to f validators may say `busy` falsely, so a client tried nine, and then five more from its budget. Before building anything we measured
what it would be worth to believe the first, on separate machines at three times the capacity. These are single runs.

| the client | on-time receipts in the first five epochs, as a share of the capacity | worst lag |
|---|---|---|
| as it was | 73, 56, 43, 33, 57% | 5.3 s |
| believes the first `busy`, and retries once | 96, 96, 93, 92, 90% | 2.8 s |
| believes it, and gives up | 103, 118, 119, 117, 114% | 3.3 s |

Believing without proof would let one liar deny its clients all service, and it lost 1 to 3% of submissions even at 0.7 times the capacity. So
validators that have been jammed for 2.4 s sign that once a second, and a refusal carries a quorum of those signatures.

| option | |
|---|---|
| f + 1 signatures | not built: eight liars and one honest validator with a narrow uplink could prove a jam |
| a flag in the batch's header, which is signed anyway | not built: it comes an epoch late, and the first epoch is the worst |
| a quorum's signatures in a reply's header (kept) | 1.5 kB, which HTTP/2 sends once for each connection and second; nothing while there is no jam |

### What the proof bought, and what it did not

The same mesh, whose capacity was 20,000 a second, and again single runs. Each figure is one epoch of overload.

| | at 3 times | worst lag | at 5 times | worst lag |
|---|---|---|---|---|
| no proof (`214bc26`; the second run was at 5.25 times) | 73, 56, 43, 33, 57% | 5.3 s | 61, 33, 14, 22, 33% | 4.6 s |
| the experiment above, with one retry | 96, 96, 93, 92, 90% | 2.8 s | 76, 59, 53, 51, 54% | 5.2 s |
| the experiment above, with none | 103, 118, 119, 117, 114% | 3.3 s | 77, 100, 99, 101, 101% | 2.8 s |
| a proof after 2.4 s of jam (kept; `15c9138`) | 65, 66, 106, 116% | 4.9 s | 72, 57, 57, 54% | 4.5 s |
| a proof as soon as the gate is jammed | 80, 110, 117% | 3.8 s | 74, 61, 56% | 5.5 s |
| that, with a burst queue of 1.2 s | 87, 89, 124% | 4.3 s | | |
| that, with the usual queue, and clients that wait 5 s before a hedge once they have seen a proof | | | 73, 60, 66, 65% | 5.3 s |

The variants were a few lines each, and were not committed. Figures over 100% are possible because the capacity is the most at which nobody is
refused, and in a jam clients start at random, which spreads them better than their own choice does.

**The proof buys much less than the experiment promised, because it comes late.** All 25 validators had it 4 to 6 s into the flood, and it
then stayed. But by that time the first tries had backed up the sockets, and a request that is not read gets no proof. Its client hears only
silence, and asks nine validators. At 5 times, the validators were still reading and refusing such copies three epochs later: about 2.7
tries for each request in all. Answering clients then took 40% of their processors' time, against 20% in the experiment at 3 times, and 28% at 5.

Signing at once gains one epoch at 3 times, and nothing at 5. We did not keep it, since a short jam is what a burst looks like. Under `burst`
on this mesh it left 89.8% receipted, against 96.4%. It would also let liars turn any slow moment into a proof.

*Wrong guess: it is the submitters who have seen a proof that go on hedging.* Slowing their hedges changed little. We now believe that it is the
ones who have not yet had any answer. One cure is untried: to drop a connection whose backlog is seconds old, and so refuse all of it for nothing.
The load shares each connection among many submitters, so real clients may fare differently.

## Room for the rated load

Liars can seem near and ack nothing. If one honest validator is far off, receipts are then slow while heartbeats to a quorum are quick.
The gate took that for a jam, and in the model admitted 137 of 400 a second. It now remembers how long a receipt took when the desk was
nearly empty, and always leaves room for 500 a second at that wait, up to 1,200 submissions.

We did not bring back the fixed floor of 1,024, which cannot hold a wait of 1 s at a capacity of 1,000 a second. Nor did we let that wait
become the goal, since desks that share a bottleneck could then raise each other's goals without end.
