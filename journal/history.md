# Voting before the history is there

The rules for skipping, and for batches that a rescue replaced, turned out to be wrong. [eras.md](eras.md) has what replaced them.

## The problem

A validator with a new disk fetched every batch from epoch 0, in order, at about 10 MB a second, and counted among the f until
it had them all. An epoch of the main job is 0.55 MB, so each year of history cost about two days. A rescue fetched the same
batches one request at a time, with the whole mesh standing still. And every disk had to grow by 1.5 TB a year, for ever.

None of that is needed to vote. A reduction reads the last header and the last `late_window` batches, and each of those is
proved by its own signatures.

## What we chose

| question | choice | what else we weighed |
|---|---|---|
| Where to skip to | `late_window` before the highest epoch that f + 1 peers report | The highest signed header that anyone shows. Liars can hold a final batch that no honest validator has yet, and then never serve it |
| Who skips | One that has forgotten, has missed over 100 agreements, or is told by f + 1 peers that its next batch is not kept | Anyone who is behind. A partition of a minute would then leave a gap, and a validator with a sound disk would for a while lack batches older than those it reports |
| How an archive has gaps | Several archives, called volumes, each a run of epochs | One file with holes punched in it. That frees space only on some systems, and cannot be filled from several places at once |
| Which way a gap is filled | Forwards, in up to four places | Backwards by hash, which saves checking signatures, but needs files that grow at the front |
| What `ready` means | As before: voting, with a complete history. `voting` is the new state before it | A separate flag beside `ready`. Every script that waits for `ready` before it replaces the next disk would then have lost history in silence |
| How an observer follows | Over the public API, with no key | Over the peer port. Strangers would then reach the voting thread, and each observer would need every operator's consent |

The alternatives were rejected by argument, and not built.

A peer that lacks a batch now says so. Before, it sent an empty answer, which named no epoch, so the asker waited out a timeout and
took the peer for a suspect. That did no harm while every peer had everything.

"Complete" has to mean that the batches can be read. So a validator that finds its disk old or damaged reads all of it back before
it says `ready`. Without that, it would vouch for rot that only a reader would find.

## Figures

| from its start until it votes | |
|---|---|
| simulator, 7 validators, one of them lying about batches, wiped after 40 epochs at three moments of an epoch | 3.0 to 3.7 epochs |
| real processes under the second checker, two of seven wiped at epoch 40, until it had read all their history back | 12.4 s, or 4.1 epochs |

Nearly all of that is sitting out, which does not depend on the history. Of 3,000 seeds, 33 skip and 30 fill a gap. The seeds' runs
are short, so few have enough history to skip.

The backfill first asked each peer for at most 2 MB every 750 ms, with four questions out at a time. By arithmetic that is 8 MB a second
with four validators, and about 40 with 25 at a round trip of 200 ms. [That pace has been superseded](backfill-pace.md).

## Wrong guesses

- **That a validator knows where the mesh is once its start is over.** A quorum answers its start before their heartbeats
  come. The first heartbeat alone named no epoch to skip to, so it asked for epoch 0. The first test on real processes found that.
- **That one archive could simply become several.** Opening an archive takes rot in its last few records for a torn append, and cuts
  them off. That is right for the end of the history, but would have opened a gap at the end of any old volume. Old volumes are now sealed.
- **That a run which follows the batch before it is real.** A batch that a rescue replaced follows it just as well. Only what comes
  after a batch can vouch for it. An independent reading found that.

## What is left

- Each volume holds two files open. By default that is 40 files a year.
- That a disk is to be read back is not written down, so a restart in the middle ends the reading.
