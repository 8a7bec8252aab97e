# Holding results to the votes that were sent

## The problem

Every check recounted what a batch lists. So none could see a vote that an outage or an overload had kept out, and [all passed a minority's hash](bugs/counting/audit-passes-a-minoritys-hash.md).

## What we do

The audit, the simulator and both checkers count an epoch's [full turnout](../docs/benchmark.md#the-full-turnout): the votes that honest clients sent a quarter of an epoch or more before the cutoff,
and any others that the batch counts. The audit and each checker have their own copy of [the rule for troubled epochs](troubled-epochs.md), which shares no code with the protocol's. The simulator uses the audit's.

| choice | the other option | why |
|---|---|---|
| A vote is timed by when the load really sent it. | Its scheduled time, as for the waits. | On a busy machine the load runs seconds late, and a vote that it still holds is no fault of the mesh. |
| In a calm epoch, a missing vote makes a violation only if it had 3 s. The figures always use the quarter. | A quarter, always. | A client waits 0.7 s for a frozen validator, however short the epochs are. To cover short epochs, `outage_unnoticed` checks that an outage shows in the header. |
| An exact tie in a troubled epoch is counted, and is no violation. | A violation. | The rule allows it at three deviations, so tests would fail by chance. In a calm epoch it is a violation. |
| Among liars an overdue vote may be listed, if its project gets no hash. | Judge none among liars, as before. | A batch cannot tell it from a vote with a timely receipt, but it need not give a hash. |
| The simulator has voters that go on trying, in runs of their own. | Make all its clients so. | Its unruly clients give up after three tries, which is what reaches its rare paths. |

## What the new checks found

- **A short sleep let an overdue vote count.** Seed 2929 had shown nothing, since the old audit judged only epochs with results. It is [fixed](bugs/counting/short-sleep-takes-an-overdue-vote.md).
- **The simulator called an overload calm that its validators could not read,** and gave wrong hashes with 4% of the votes counted. Its API lacked the real one's sign of strain. With that, none of 10,135 was wrong, and 6,429 were withheld.
- **Liars can still add votes after the cutoff,** while an honest validator is down. In 36 such epochs of seven validators, a lone backdated vote won so often:

  | signed late by | liars hold their lanes open | one closes its lane in time, and they delay their digests |
  |---|---|---|
  | 1.5 s | 12 of 12 | 12 of 12 |
  | 3 s | 7 of 7 | 7 of 7 |
  | 5 s | 0 of 17 | 17 of 17 |

Two wrong guesses: we first counted any hash that such a vote went into, which blamed unanimous results. And a liar that forked its lane to add the vote gained nothing.

## Measurements

On real processes, four validators took a tenth of `quarry`. Two of them had an outage at each second of an epoch, so each row has 12 outages in 37 epochs.
A cell is *wrong / withheld / due*. The machine was shared, with a load average near 100 in the first column, and up to 250 in the second. There the load itself ran late, and some epochs were strained without a fault.

| outage | a busy machine | a starved one |
|---|---|---|
| cut, from that second until 4 s after the cutoff | 0 / 1,272 / 7,340 | 0 / 1,769 / 7,341 |
| paused, the same | 0 / 1,278 / 7,341 | 0 / 1,840 / 6,481 |
| killed, the same | 0 / 1,275 / 7,340 | 0 / 1,674 / 6,550 |
| cut, from 2 s before the epoch until that second | 0 / 61 / 7,339 | 0 / 117 / 7,152 |
| killed, the same | | 0 / 267 / 6,554 |
| paused for 2.5 s | 0 / 33 / 7,332 | 0 / 144 / 7,345 |
| cut for 4 s | | 0 / 52 / 7,337 |

These runs predate the rule that a stopped epoch publishes only what most of the keys back. In the first column, an outage from seconds 0 to 5 on took all of its epoch's 200 results. From second 6 or 7 on it took 15 to 20, and later 9 at most. The epoch in which an outage ended lost up to 3.
With cuts at seconds 2, 3, 4 and 6, `428e5a6f` gave one hash for an exact tie, and 402 of 2,583 results were missing. These workloads have few dissenters, so they seldom show a wrong hash.

In the simulator, 90 voters split three to two in most projects:

| runs | wrong / withheld / due |
|---|---|
| an outage of 1, 2.5 or 6 s at each twelfth of an epoch | 0 / 2,287 / 8,742 |
| liars withhold acks and feign calm, with one honest validator away | 0 / 1,735 / 4,056 |
| f validators away | 0 / 0 / 3,306 |
| f liars feign trouble, beside each of the 71 attacks | 0 / 0 / 4,215 |

## What is not yet shown

- **Healthy runs of 25 on real processes.** With 8 down and with 8 liars, a quarter of `quarry` gave no wrong hash, but withheld 353 of 981 and 502 of 987. The machine's load was over 200, and the load ran too late to trust.
- **`faults.js --waves` at full size** failed, at a load of up to 160: it refused, resumed and recovered too slowly, and its second handover never came. None of the 2,988 results that it compared was wrong. Both need an idle machine.
- **Three planted bugs pass the tests that they name:** f verdicts that make a slice clear, votes that are taken without a quorum's acks, and lanes that close late. We did not run the other suites on them. The other five of this rule were caught.
