# One handshake for a failover

This rule has since been [replaced](one-call.md).

## The problem

When 8 of 25 validators froze at a crest, [a storm of handshakes](crowd-benchmark.md#a-second-trial-in-the-field) began and fed itself. Only the frozen validators' clients need a new connection, once.
[In the field](where-the-time-goes.md), 220,000 clients opened 1,050,000 in that epoch. With all 25 up, each opened 2.3 in its first epoch and 1.6 in its second.

These places in the client opened a connection, or kept calling:

| cause | cure |
|---|---|
| A request that was unanswered for 700 ms sent a ping, and a second later opened another connection to the same validator, to see whether a firewall had forgotten the first. | A member of a crowd does neither. Failover deals with a dead path. |
| After 2 s a client called a second validator, although a receipt at a crest often takes that long. | Its first validator gets 3 s, if the cutoff allows. |
| It went on to a third and a fourth while the second was at work. | A finished handshake shows that a validator runs. The client ends its other calls, and waits there until the round's end. |
| Calls ran on for 3 s after the receipt, and otherwise for 8 s. The kernel sent each SYN again every second. | A call ends with the request, or after 4 s. Those at a round's end get 900 ms. |
| A vote of the epoch's last 200 ms had no time left, so it asked nine within 1.3 s, after its cutoff. | Such a vote has the whole round. |
| A client that had found nine slow drew a new validator whenever a receipt took over 6 s, and for four epochs after a lost vote. | It stays if its last vote got any receipt, apart from one draw in eight. |

[The API page](../docs/api.md#failing-over) has the rule. All f + 1 are still asked within 6 s, and a second before the cutoff, so liars gain no time.

## The model

This one was far too kind, and [another](storm-model.md) has replaced it.

`crates/client/src/failover/tests/storms.rs` plays 5,000 clients for seven epochs of the benchmark's waves, and scales their costs to the crowd. Eight validators freeze at the third crest. It has two kinds of validator:

- **Few packets,** as in the field. One passes 40,000 a second, and queues the rest without limit. A vote takes 7, a handshake 10, and a SYN is sent again every second.
- **Slow processors.** Packets are cheap, and a vote and a handshake each take 250 µs.

Its machines are all alike, and it has no loss, no outcomes, no limit on connections and no larger fifth epoch. It also leaves out the old client's pings and second connections, which flatters that.
So its crowds are larger than the field's, and only their ratios say anything. We tuned the rule on the same seeds. The old rule is that of `a83b4b98`.

These figures are those of the first version, before [the second](#a-real-queue).

| | before | after |
|---|---|---|
| the largest crowd that we saw count 99.9%: few packets | 300,000 | 450,000 |
| slow processors | 200,000 | 275,000 |
| 400,000 with few packets: calls for each client in the first epoch | 4.48 | 1.10 |
| in the epoch of the failure | 7.71 | 0.42 |
| late votes in the worst epoch | 95%, for good | 0.04% |
| 500,000: late votes in the worst epoch | | 7.7% |

### What each part gains by itself

Each row takes one part out of the new rule. These are the late votes of the worst epoch, with few packets.

| without | 425,000 | 500,000 |
|---|---|---|
| nothing | 0.04% | 7.7% |
| the first validator's longer time, so that a first handshake too gets only 700 ms | 21% | 95% |
| ending calls early at all | 1.4% | 95% |
| waiting at a validator that has made a handshake | 0.06% | 95% |
| the whole round for a vote of the last moment | 0.04% | 29% |
| ending the other calls at the first handshake | 0.08% | 20% |
| the brief calls at a round's end | 0.04% | 11% |
| going back to its first validator only while receipts are prompt | 0.04% | 6.4% |

The last gained nothing, so we took it out again.

## Pings lost at first

The first design, in "Let a client in a crowd wait for a validator that shows life", pinged after 1 s. It waited for a validator that answered, and left a silent one after 2 s.
The field then showed that the wait is mostly in a queue of packets, where a ping waits as long as a vote, and adds to it. "Try pings, call lifetimes and first waits in the model of a storm" has the switches.

| the largest crowd that we saw count 99.9% | few packets | slow processors |
|---|---|---|
| a ping after 1 s | 375,000 | 300,000 |
| the same, and 3 s for the first validator | 375,000 | 300,000 at most |
| no ping, and 3 s | 450,000 | 275,000 |

Pings win where processors are the limit, but the field's limit was packets. A proxy also answers pings for a frozen validator, and the design without them is shorter.

## A real queue

With that rule and with fewer packets at the servers, the field held 350,000 with 8 frozen. At 400,000 the limit had moved to the processors and the uplink. A survivor needed about 5 s for its wave, and read its
votes promptly. Everyone who had waited 3 s then called another validator. So pings came back, in a smaller form, and we found one more cause:

- **A client pings only if an answer could earn more time,** which is up to three times its slowest recent receipt. So a calm mesh gets no pings, and a proxy cannot hide a frozen validator there.
- **Two overdue receipts in a row made a client leave its validator.** In a slow wave that moved a third of the crowd or more in each epoch. Now one in eight leaves.

| late votes in the worst epoch | slow processors: 325,000 | 350,000 | few packets: 425,000 | 450,000 | 500,000 |
|---|---|---|---|---|---|
| with both | 0.22% | 0.92% | 0.14% | 1.1% | 4.2% |
| without the pings | 5.3% | 9.5% | 0.02% | 0.08% | 2.6% |
| with the old leaving | 0.90% | 16% | 0.18% | 1.9% | 10% |

The largest crowds that count 99.9% are now 300,000 with slow processors, and 400,000 with few packets. **So pings cost about a tenth where packets are the limit,** and we chose by what limits the field today.

We also tried these, in "Let a crowd's patience follow its receipts, and stop moving for overdue ones" or beside it:

| trial | result |
|---|---|
| A round of three times the slowest receipt, in place of 6 s. | It gained next to nothing, and one liar can forge a slow receipt. |
| A round of 9 s for a client that has had no receipt, once a validator has made a handshake. | The first epoch of 500,000 lost 0.04%, and not 2.6%. But a liar could then hold a first vote for 9 s, so we left it out. **It is the largest gain that we know of for a cold start.** |
| 4.5 s for such a client's first validator. | That epoch lost 1.4%. But a newcomer that drew a frozen validator then ran into the round's end, and made several handshakes. |
| Slower calls after slow receipts, or four times the slowest receipt. | No gain. |
| A validator that serves handshakes and votes in one queue, and not half and half. | At 350,000 with slow processors, the worst epoch lost 0.06%, and not 0.84%. That is for the servers, and we did not try it on them. |

## On real processes

These are single runs on a busy machine, in a network namespace whose TCP counters we read. The command was `bench --workload crowd --tls --spread --validators 13 --scale 4 --shares 0.02 --epochs 4 --seed 78`, so 3,200 clients
took themselves for a large crowd. Links were stretched by 1.6 s from the second epoch, and four validators froze at the third crest. The later program has all the other changes of that time too.

| | `a83b4b98` | after |
|---|---|---|
| connections opened in the whole run | 104,000 | 30,000 |
| TCP segments sent | 2,120,000 | 670,000 |
| asks for each request | 2.59 | 2.09 |
| the worst epoch's share of timely votes | 98.6% | all |
| receipt p99 | 11.2 s | 8.3 s |
| waits for outcomes that the load gave up | 2 | 538 |

Both audits were clean. Batches lagged by 8 to 12 s, and a crowd's outcomes now [wait longer](patient-outcomes.md) before they fail over, which is probably why more were given up.
With four validators and none frozen, 1,000 clients opened about 1,700 connections in the first slow epoch, and 200 to 500 in each later one.

## The price

- In the epoch of a failure, the p99 of `crowds.rs` is 5.9 s, where it was 5.75. With 3 s for the first validator and the old pace after it, it was 6.17 s, which failed that test. So each further call now gets only 700 ms.
- In a late wave, that test counts 99.90% where it counted 99.98%. A frozen validator's client that has 4 s left now waits 2 of them, where it waited 1.
- A member of a crowd whose connection a firewall has forgotten loses 3 s and moves to another validator. It used to reconnect after 1.7 s.
- A vote of the last 2 s whose validator has frozen is now late. A copy after 700 ms could save some.
- A client stays about eight epochs with a validator that alone is slow, where it stayed two.
- **The rule grew,** by about 210 lines and three timers. We had hoped to shorten it.

## Two silent validators

A client that had found f + 1 slow asked only two at a time, so two silent validators made its vote late. That limit now needs a vote that has missed its cutoff, or a round that was in vain.
At 350,000 with slow processors, which is far too many, the last epoch then loses 61% where it lost 52%. Smaller crowds showed no difference.
A client that has just had a late vote can still lose the next in that way. We see no cure, since two silent validators then look just like a jam.

## New rounds

Each round forgot who had failed, and drew again. So a client that could reach only one of four validators sometimes gave up after 15 s without having asked it. A round now prefers those that the request has not tried.

## The weakened tests

- **TypeScript.** Every vote came back to a busy mesh by itself, so ten made up to 140 asks where they had made 95. Now one vote of each submitter keeps trying, and the others follow when it has its receipt. They are later by that receipt's time.
- **Rust.** A new outage's first vote once made 10 asks, because ten receipts had earned one retry. That budget is what [lost a herd's votes](one-rule.md#the-problem). The test now bounds the vote at six rounds.

## Not built

- **Preferring the signers of the last receipt.** A frozen validator's client has only receipts from before the freeze, and needs no second failover afterwards. A needless call to a frozen validator also costs the survivors nothing.
- **Waiting 5 s for the first validator.** A wave can begin 7 s before its cutoff. At 3.5 s, the model already lost a little more.
- **Fewer calls while every port refuses them.** In the first epoch of such an outage, the field saw 4.7 a second from each client. The next epoch was still counted in full.
- **Calls that end at the first handshake, and pings, in TypeScript.** `fetch` offers neither. That client has the longer first time, and the whole round for a last moment's vote.
