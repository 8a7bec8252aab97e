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

## Slow agreements: a schedule that widens

With three open epochs, agreements of over two epochs [cost most votes](bugs/stalls/slow-agreements-starve-epochs.md). The agreements already ran side by side. What was short was the list of open epochs.

| option | verdict |
|---|---|
| Skip ahead to an epoch that will begin after the agreement | It was the rule until now. It gave two fifths of the epochs, and its gaps [outlasted the spell](bugs/stalls/gaps-outlast-a-slow-spell.md). It remains for what 32 epochs cannot cover. |
| A larger `window` for good | A running network cannot change it. Every amendment, new disk and rescue would wait for it too. Not built. |
| Keep a vote at the desk until its epoch opens | [Tried before](bugs/load/epoch-opens-too-late.md). It gives no receipt meanwhile, and the lanes close so late that the epoch is stopped. |
| Open epochs by the clock, before any header lists them | Designed and not built: see below. |
| One agreement for several epochs | It helps only if signing a batch takes longer than an epoch. Each batch would still need its own signatures, in order. Not built. |
| **Each batch lists as many epochs as its digests ask for** | Chosen. Terms, gaps, handovers and rescues are all read from the header as before, by released readers too. |

**Why not by the clock.** It alone would save the first epochs of a spell. A quorum could promise not to skip or amend an epoch, and an honest digest could wait for the opposite promise before it asks for either.
That keeps one batch for each epoch, with no change to how batches are made. But one digest's evidence can bar a lane from the epoch that opens next, and nobody can promise against that.
And a rescue reopens only what the last header lists, as every released reader knows. So it would lose the receipts of an epoch that no header had listed, and call them absent.

### Why it is safe

- **One batch.** The new schedule is a function of the agreed digests and the last header. The width is the (f + 1)-th highest, so it is between two honest ones.
- **One batch in an upgrade.** A width takes a flag that `428e5a6f` cannot decode, [as a cause does](troubled-epochs.md#the-switch), and a validator that can go back ignores such a digest.
  A digest without one asks for as many epochs as were open. So a set that both releases can read opens exactly one, in both, even from a wide header.
- **Receipts.** Nobody acts in an epoch that no final header lists, and a listed epoch is never a gap.
- **Handovers.** Only the last epoch that a batch opens has its amendment, so the new era still begins after the second-last.
- **Lost disks.** This needed care. Peers are sure to hold only the batch *before* our last, which does not show how wide the last was. Sitting out 33 agreements would always be safe, and six times too long.
  So a validator acts beyond the window only in an epoch within a quorum's *reach*. Each peer can work out its reach from its disk, and one honest member of that quorum answers at the next start.
  A reach is at most `window` past the peer's last closed lane, so the sit-out hardly grows. A liar can stretch it to the end of a signed header's list, and no further.
  Across a handover the old committee knows nothing of the new one's reach. But a seat acts only once a quorum of its own committee has stored its position, so a later seat finds that it has forgotten, and asks them.
- **Memory.** A further epoch opens only while those that are held have fewer submissions than `window` − 1 full ones, and at most `window` ahead of the closed lanes. So the worst case is about twice what it was.
  A mesh that is slow because liars fill their lanes does not go on widening.

`tidemark-sim --slow` plays each seed's liars and faults on links that take a third to three quarters of an epoch. Of the first 200 seeds, 197 acted beyond the window, 69 handovers and 25 rescues took place, and none gave a second batch or lost a receipt.
Two broke a guard of the results: [an outage of 3 to 6 s passed for calm](bugs/counting/short-outage-on-slow-links-passes-for-calm.md).
Four more finished their handovers too late, for the reason under [the costs](#what-it-costs). So a run with a handover or a rescue now has twelve more calm epochs. Of 300 further seeds, one with two handovers needed a thirteenth.

### What it gains

These are scripted runs, with one vote in the middle of each epoch. The figures are the epochs in which it counted.

| | before | after |
|---|---|---|
| every agreement ends 45 s after its cutoff | 14 of 30 | 30 of 30 |
| the 22 epochs from two after such a spell | 15 | 22 |
| epochs of 200 ms, 2 of 7 validators down, links of 100 ms | 90 of 200 | 200 of 200 |
| every message takes three quarters of an epoch | | 56 of 56 |
| every agreement takes 20 epochs | | 60 of 60 |
| every agreement takes 50 epochs | | 97 of 200 |
| each batch takes 1.2 epochs to sign, so that 83% is the most possible | | 379 of 590 |
| one agreement stalls for a minute | 12 of 15 | 12 of 15 |

On four real validators with epochs of 2 s and links of 1.5 s, 49 of 50 epochs counted votes.

### What it costs

- The epochs that pass before the first wide batch are still lost: about twice the lag, and three times if that is over four epochs.
- An amendment or a handover takes effect after the epochs that are open. So does the first receipt after a rescue. That is up to 32 epochs in a slow spell, and up to 7 after a single stall.
  No rule that lists epochs in headers can avoid that. When a digest is sealed, a spell that will go on looks like one that is about to end, so its batch must reach a whole lag ahead in both.
  And a listed epoch cannot be taken back: a quorum may have acted in it before the later batch is final, and released readers hold its terms to be fixed.
  That argument does not cover the pause after a rescue: reopened epochs that have not begun could be made to take votes. That is untried.
- On very slow links, [a handover still loses two epochs](bugs/handovers/handover-in-a-slow-spell-pauses.md).
- A header grows by 104 bytes for each further epoch, and a heartbeat by 8 bytes and what it says of the further epochs.

### Wrong guesses

- *An agreement that has outlasted the last is half done.* With uneven lags that asked for 17 epochs where 7 were enough. Only the excess is now doubled.
- *A new committee should wait for the old one to finish.* That made the argument for lost disks shorter, but a handover in a slow spell then lost as many epochs as the lag.
- *A lag is a lag.* One stall of five epochs opened 16, and the next two handovers waited for them, in one of 900 chosen seeds. More than 7 now take two slow rounds.
- *One figure can serve both the width and the gaps.* The width wants a maximum that fades slowly. Gaps that were chosen by it lay far in the future after a single long stall.
