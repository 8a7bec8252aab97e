# One call for a displaced client

## The problem

A *call* is a new connection, and costs a validator more than a vote does. [In the field](where-the-time-goes.md), 161,000 clients that had lost their validators made 1.1 million calls.
While 16 validators had no quorum, each client made 12 calls an epoch, and three more epochs were spoilt after the quorum was back.

One cause was behind both: a client took silence or a refusal as a reason to call more validators. [The earlier cure](one-handshake.md) had given each guess about a silence its own timer.

## The design

[The API page](../docs/api.md#failing-over) has the rule, and `crates/client/src/failover/member/` the code. It is only for a lone client in a large crowd.

- **A sign of life holds the vote,** and its absence moves the vote after 1.5 s, where it took 3. The old connection is still heard while the next is called, and a late sign closes that call before the vote is sent again.
- **Steps grow.** With 8 frozen, 7 of a displaced client's 24 choices are frozen too. One call at a time would leave 1.7% of the displaced without a validator after three calls. So the steps make 1, 1, 2 and 4 calls.
- **A sign wears off.** A validator that freezes at a crest has given signs to all whose votes it holds. If a sign held for the whole round, each of those would make eight calls at its end.
- **One order** replaces the list of strained validators, the rests and the drift away from slow receipts. A client shuffles it once. A hash of its key would spread the crowd no better, and would tell liars whom it asks.
- **In a proved outage a client stays,** and asks twice an epoch. A refusal takes a validator over half as long as a vote. With three asks or more the refusals queued, and their silence set off rounds.
- **Late votes follow** the timely ones, and make one call in 12 to 18 s at most, so that a liar cannot refuse them for ever.

## What each part gains by itself

These are means over 16 runs of the model in `failover/tests/storms.rs`, with 350,000 or 400,000 clients on its newer machines, and waves that begin 1.4 to 5 s into the epoch of the freeze.
They are of the rule's first version, and we tuned it on the same seeds. Losses come from a few runs near the processors' limit, so differences of under 0.3% are noise.

| | calls: cold epoch | freeze | lost: freeze | the heavier fifth epoch |
|---|---|---|---|---|
| the rule | 1.34 | 1.26 | 0.26% | 0.52% |
| 3 s for the first sign | 1.34 | 1.36 | 0.39% | 0.41% |
| a sign holds for two steps | 1.36 | 1.43 | 0.52% | 0.52% |
| a sign closes no calls (1.18 handshakes when cold, for 1.06) | 1.38 | 1.26 | 0.33% | 0.52% |
| no second ping | 1.34 | 1.26 | 0.20% | 0.39% |
| steps of 1, 0, 1 and 6 calls | 1.28 | 1.28 | 0.87% | 0.35% |
| a quarter leave after a receipt that took 4 s | 1.34 | 1.25 | 0.15% | 0.70% |
| 4.5 s for a first handshake | 1.17 | 1.32 | 0.26% | 0.33% |
| the round ends only at the last call | 1.30 | 0.88 | 0.23% | 0.40% |
| **no round's end while a validator gives signs** | 1.30 | **0.68** | **0.01%** | **0.09%** |

These are four runs with 300,000 clients, no quorum for three epochs, and 40% who resend.

| | calls in the outage's last two epochs | lost in the first and second epochs afterwards |
|---|---|---|
| the rule | 1.02, 1.30 | none, none |
| without the proof | 6.1, 4.1 | 28%, 1.9% |
| late votes have rounds of their own | 1.4, 2.0 | 0.15%, 35% |

On real processes, `tests/known/run outage-makes-a-crowd-call-without-end` counts the calls of 600 clients in three epochs without a quorum. They were 12.8, 15.1 and 10.3 each, and are 1.8, 1.6 and 1.4.
Of those, 1.0 goes to a validator that has not signed, and 0.3 are the load's own look at the dead. **The script allows 1.5 in the second epoch, and so still fails.** The excess is probably the clients
that had their receipts before their validators died, and move only then. Putting off the calls for outcomes while an outage is proved took the third epoch from 1.6 to 1.4.

## In the field

These are single runs with 300,000 clients on the older machines, before the last changes that the next section lists. The first column's freeze displaced 119,000 clients, and the last one's 100,000.

| | the rule | the round ends at the last call | no round's end while a validator gives signs |
|---|---|---|---|
| 8 frozen: counted | 97.9% | nearly all | nearly all |
| calls for each displaced client | 6.3 | 2.5 | 1.8 |
| until 97% had receipts | 9.9 s | 7.9 s | 7.4 s |
| an outage: calls a client in its later epochs | 2.5, 3.6 | | 1.1, 1.1 |
| counted in the first full epoch afterwards | 75% | | 99.5% |

The last two columns also give a first handshake 4.5 s. They are "End a member's round only at the last call" and "Let a validator that gives signs keep the vote past the round's end", and both were reverted.
The first lets liars hold a vote for 11 s. The second lets them choose among a third of the votes, in an epoch that looks calm. **So the model understated what the round's end costs.**

## What stands in the way

**The round's end.** Liars may hold a vote for only about 7 s, so a client asks f + 1 at 6 s, whatever signs it has had. An honest wave near the processors' limit takes longer than that.
Those calls are half of all in the epoch of a freeze, and cause nearly all of its loss. No client can tell a slow validator from a liar, since the first eight that it asks may all lie.
So the calls are only made cheap: all but one last 900 ms, their votes queue for 2 s at most, and a call that has already had 900 ms is not made again. After the runs above, we added these:

- An unanswered call ends with [a reset](short-queue.md), and only one call outlasts a round in vain.
- A client whose first handshake is pending makes its third call a second later, and its fourth and fifth only at the round's end.
- After the proof of an outage, the round's end calls those that have not signed it. While they are down, that costs the living nothing. One that has just returned gets nearly all those calls, which we have not seen in the field.

## The price

- **The code grew,** from 901 lines to about 1,300, with one timer fewer. Small networks and fleets keep their rule, less the crowd's cases.
- A validator that freezes after its sign holds the vote for 4.5 s, where it held it for 3.
- A client stays with a validator that is slow but serves it within the round. So a liar can make all its clients' receipts take nearly 6 s, where it lost them in about eight epochs.
- Liars can hold a late vote of a client that is voting for longer than 7 s.
- After a short outage, a receipt can come up to 6 s later than it could have. The vote counts anyway, since its validator has kept it.
- A vote that tries a home which is still frozen is 900 ms later. That is about one in five of a displaced client's.

## Wrong guesses

- *Signs would end needless calls.* The queue is in front of the process, so in a wave a sign is nearly as slow as a receipt. Leaving early gains little. What counts is that a sign holds the vote, and that a needless call ends early.
- *A second ping keeps clients at a slow validator.* It gains nothing in the model, since it only stretches 4.5 s to 6. It stays for slow validators behind proxies, and for those who would otherwise make a copy at 4.5 s.
- *A first handshake can have 4.5 s.* That saves an eighth of a cold wave's calls. But a newcomer whose home is frozen then reaches the round's end, and makes nine.
- *Every call at a round's end can be brief.* [A far client](bugs/counting/far-member-cannot-leave-a-holder.md) then never got away from a validator that gave signs.
- *Those who have signed a refusal can count as asked.* A vote then asked three validators in all. But the quorum may return early in the epoch, and others fail: with 4 of 13 frozen, 10 of their 200 clients lost their votes.
- *In a known overload, two validators are enough.* After all seven of a network had been frozen, two stayed so behind proxies, and 29 of 280 votes were lost. One that gives signs until the round's end now brings on the f + 1.
  So a lasting overload has the last call's calls in every epoch. We have not seen that in the field.
- *Only a client's own validator need be asked again.* If that was frozen, another's early refusal stood in for one of the f + 1.
- *A client knows when its vote is late.* [Not with a fast clock](bugs/clients/fast-member-stays-at-a-frozen-validator.md).

## One rule for everyone lost

We gave every client this rule, with a round of 1.3 s, no holding and no time for a refusal in small networks. It failed 25 of the 52 tests that we ran, which are those of small networks and fleets:
slow links got copies for ever, an overload got several asks for each vote, and no client found a near validator. We then took the small rule's mechanisms out, one at a time.

| without | tests that fail |
|---|---|
| asking a queue again just in time for the cutoff | 5 |
| leaving a strained mesh's validator now and then | 4 |
| an early copy for long queues; leaving after two overdue receipts; rests that double; caution after a loss; slow rounds in an outage | 2 each |
| no copies while queues move; races for a nearer validator; the least time after a copy | 1 each |
| more time while a fleet's queues fill; spare tries for `over_quota` | none, but [the first](one-rule.md#wrong-guesses) saves a tenth of a fleet's asks over ten seeds, and the second is for real lanes |

So one rule would need nearly all of both. The two share only their loop, which is 45 lines.

## Not built

- **Aiming every round's end at validators that are down.** Any f + 1 will do, and calls to the frozen cost the survivors nothing. But in the epoch of a freeze a client cannot learn who they are. Those that did not sign its last receipt are mostly just far away.

## What still collapses

In the model, 450,000 clients with 8 frozen still collapse: their worst epoch has receipts for about 77%. `nor_does_one_that_is_an_eighth_larger` is expected to fail.
