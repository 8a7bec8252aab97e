# One owner for "not final"

## The problem

A server can prove that a batch is final, and cannot prove that it is not. Each time that a server had wrongly denied a batch, we added a
rule: for [signers](bugs/freshness/signer-denies-the-last-batch.md), [slow peers](bugs/freshness/slow-peers-word-is-old.md), [a lagging log](bugs/freshness/slow-quorum-and-a-lagging-log.md),
[old heartbeats](bugs/freshness/old-heartbeats-show-a-pause.md) and [newcomers](bugs/freshness/newcomers-vouch-for-each-other.md). That made about ten predicates in the
follower, three flags and two timers in the shell, and a third and a fourth copy of how they combine, in the simulator and in the tests of eras.
The shell's rules for pauses, leavers and hearsay were in neither copy, so no simulated run could test them.

Three wrong answers were still open: [a liar feigns a pause](bugs/freshness/liar-feigns-a-pause.md), [leavers are believed](bugs/handovers/leavers-are-believed-for-twenty-seconds.md),
and [old answers pass for new after a pause](bugs/freshness/old-answers-outlast-a-pause.md). They had two causes. Some rules accepted less than a quorum's word, and all
dated a word by its arrival.

## What we chose

`follower/freshness.rs` computes one time, at which no later batch was final. [The protocol](../docs/protocol.md#knowing-that-it-is-up-to-date) has the rule.
The API compares that time with the clock at each read, so a status that waited for a slow disk gains nothing by it.

The time never has to be taken back when a batch is added: if batch 7 was not final at noon, nor was batch 8.

| option | why not |
|---|---|
| Keep the rule for a validator with no quorum, and ask for more peers | Fewer than a quorum can share only liars with the signers. With a quorum it is the general rule |
| Answer `latest` with status 200 and a mark | A reader that does not know the mark would take an old batch for the latest. The mark is `last_unconfirmed` in the refusal, and `confirmed` in the status |
| No clock: confirm only by asking | An observer would ask all 25 validators every 1.5 s instead of about once in 12 s, and a validator whose round trips take 3 s would never answer |
| Date a server's news by the follower's last request | The shell drops a request while the same one is out, so an old answer would get a new date. The request now carries its time, and the answer brings it back |
| Let a validator take the word of f+1 servers too | Two honest validators and f liars could keep each other confirmed for ever |

None of these was built, and their costs are computed.

## What it costs

In every outage, validators and observers refuse `latest`, `not_final`, `pending` and the registry's routes. They used to answer if the outage
began between two batches and the anchor log was in reach. Observers then fail `/readyz`. Batches are still served by number, and the log answers as before.

## A wrong guess

The clock first carried a confirmation until 2 s after the cutoff, which was the shell's allowance for hearsay.
`newcomers_do_not_vouch_for_each_other_about_the_batches_before_their_era` asks at 1.9 s, and failed. The stricter of the two old allowances, 1.5 s, now holds for all.

## On real processes

**A liar.** Four validators had 2 s epochs. We cut off one, an observer and the anchor log, and ran another twice, once on each side of the cut. The majority made ten more batches.
In two runs the validator named a latest batch for up to 1.3 s after the cut, and the observer for up to 4.0 s. After 20 s, no route of either denied anything.

**A pause.** A validator with an unanchored batch was paused for 1.7, 2.5, 4, 10 and 20 s, and woke with nobody in reach. It refused all 400 reads of that batch and of the latest.

**A sound mesh.** We polled `latest` at seven validators and an observer, on a busy machine, for 48 to 60 s each time.

| round trip | submissions a second | lag | refused by validators | by the observer |
|---|---|---|---|---|
| none | 2,000 | up to 1.4 s | 0 of 3,253 | 0 of 507, and 1 of 487 if one validator gave it the URLs |
| 0.8 s | 200 | 2 to 3 s | 0 of 2,930 | 0 of 433 |
| 2 s | 200 | 5 s | 0 of 3,179 | 0 of 456 |
| 5.8 s | 200 | 14.6 s | all, though they stayed ready | all |

**By reading.** A read looked for its batch first, and asked about freshness second. A server that caught up between the two could deny a batch that it had just fetched. It now looks again.

## What remains

That left answers up to 3 s old at a validator, and 6 s at an observer. [Denials now follow a stricter rule](bugs/freshness/final-batch-is-denied.md),
and this one decides only whether a server is ready.
