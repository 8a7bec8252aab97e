# Open epochs, gaps, and validators that forget

## The problem

Epochs come by the clock, and agreements take as long as they take. If one epoch waits for the last, 15 s
agreements add 3 s of backlog an epoch, for ever. After a day's outage there are 7,200 epochs to account for,
and 24 s in which to do it.

## Options

| | 15 s agreements | a day's outage |
|---|---|---|
| one epoch at a time | lag grows without bound | 7,200 agreements: over an hour |
| any epoch, as the clock says | level | 7,200 at once, and a liar can open any number |
| **three open epochs; each batch opens one more, and may jump** | level | two rounds of agreement, and 7,197 empty batches with no agreement |

Only the last was built. A gap needs no agreement, because no honest validator ever had it open, so no receipt
names it. The jump goes to the (f+1)-th highest clock among the agreed digests, which liars cannot push past an
honest one. Gaps are signed 2,048 to a message, and the anchor log took 7,200 in 215 ms.

We had planned to sign a run of gaps together with the batch before it. Signing them once that batch is final
costs one more step, only after an outage, and leaves one rule: never sign before the last agreed batch is final.

## The same window bounds what a validator can have forgotten

A validator acts only in the three epochs open after its last final batch, and its peers hold at least the
batch before that. So one that lost its disk sits out four agreements, and needs no clock and no record of what
it said. Two things came out simpler than planned:

- **It refills its history in order,** with the code that any lagging validator uses. Following the newest batches
  while filling in old ones would have it answer reads sooner, but it counts among the f until both are done
  anyway. The price is that a new disk says `unknown` of recent epochs until it has read all the old ones.
- **A batch is not stored before it is signed.** The journal keeps all that it came from until the signed batch is
  stored, so it can be made again. That takes a write of the whole batch off the lag's path.

## Wrong guesses

- *A starting validator should catch up to the highest batch that anyone shows it.* A liar can show a final header
  whose signatures only it collected, and withhold the batch. After a whole-mesh restart every honest validator
  would wait for it, and none would vote. Only the batch before it is sure to be had.
- *Damage in the archive is a kind of forgetting.* Rot gathers unseen, so one reader of old history could make more
  than f validators forget at once. See [early.md](bugs/early.md).
