# One floor, one follower, and how an era ends

## The problem

With one committee, the promises had survived all that we tried. Around handovers, rescues and pruning they had not. A hostile review at
`2cfd7f3` revived a finished era, stranded a sleeper for good, and stopped a mesh long after its rescue, and 21 of a million seeds stalled. Yet
512,000 seeds with handovers had passed, because the code at fault was in the shell, where the simulator never ran it.

[early.md](bugs/early.md) lists the faults. They had four causes, and we removed each cause in place of adding a rule for each fault.

## 1. A validator got past a batch that it could not serve

There were three rules for skipping (f + 1 heartbeats, the newest signed header, and "after any failure"), and pruning knew of none.

| option | verdict |
|---|---|
| Prune only what a quorum is past | Liars are part of that quorum, and it does nothing for skipping |
| Each server also keeps and serves its last agreed header | No change of format, but one more thing to store, fetch and forge |
| **Each header names a floor** | Eight bytes. Skipping and pruning are each one line, and share one proof |

We could skip whenever the floor is above us, which is simpler still. Every restart of a minute would then leave a hole in the archive and
in readers' streams, so a process skips only when it is 100 epochs below the floor, or has failed to get its next batch.

## 2. A rescue reused the era's signatures

It had five special rules, and `docs/faults.md` listed five ways past them. Now a rescue begins a new era, and four of the rules are gone. The
fifth, that older entries are ignored, follows from the list of eras, which every validator has.

- **The record holds the whole last header.** A validator can then go on from the record alone, so the rescue fetches no batch, and the ledger never holds a
  hollow one. That removed the rescue's own fetcher, and the file of epochs that an operator had given up.
- **Its era is numbered with the next multiple of a million.** A replaced batch may have announced era 4, which readers and write-ahead logs then know by
  that number. Naming eras by hash everywhere would have touched every link, record and client. With a number that outranks the replaced ones, "give me the
  handovers after 4" still works, and so does "the eras before 4 are over".
- **It needs no attempt number,** since a second rescue names the era of the first.
- **A handover under way gives two new eras.** We first meant to reopen every epoch under the newest committee. But the old committee's parcels are
  on its own disks and in its own numbering, so a complete replacement would have broken receipts although no such disk was lost.
- **Surviving parcels keep their old signatures.** The other way is for each survivor to pack their submissions again in its own lane. With 16 survivors
  that is 16 copies of an epoch, each limited by the lead, while the others are sealing.
- **A header of the new era proves the rescue.** If only the log were believed, every new disk and every client would need the log for ever after.
- **A process that learns of a rescue starts afresh.** Its caches, streams and seats may all hold what was replaced. Starting again is a path that
  every test already takes.

## 3. Only the data folder remembered that an era was over

| option | what it leaves open |
|---|---|
| Delete the coin's share | An era that keeps the same coin. And it must wait for the anchor log, since a rescue may go back |
| Ask the anchor log at every start | The mesh could not resume while the log is down |
| A signing key for each era | Nothing, once it is erased. But every amendment and every rescue would need a new key from each member, so an absent one could not be kept |
| **Write "the eras before N are over" beside the key at once, and delete the share later** | A key folder that is put back, and a lasting key that is misused |

What is left open is now in the fault model.

## 4. Five mechanisms fetched batches

`catch_up`, `backfill` with the mender, the follower, the observer and the rescue each had their own rules. One `Follower` in `protocol` replaced
them. The shell asks what it is told to ask, and verifies nothing.

The old backfill gave up on a whole stretch if nobody had its first batch, and after a rescue took it all hollow, though a peer might have had the
entries of its end. Filling backwards would avoid that, but files grow forwards. So the search now moves halfway to the stretch's end after each failure.

## Wrong guesses

- **That "recovered, and then recovering again" needed a better status.** The rule was too strict: a seat counted as whole only if it had sat out by the handover,
  and the same proof holds up to the era's last batch. Changing that one number removed the second wait.
- **That the ported attacks still bit.** With the cure taken out, both tests of a revived era passed. The new follower fetches before a start is over, so the wiped
  validator saw the liar's batches early, and sat out longer. The liar now holds them back. The test of skipping passed without its cure too, since its liar served
  every batch. We now take each cure out before we trust its test.
- **That one follower would be much less code.** It took 670 lines out of `node` and put as many into `protocol`. The gain is that the simulator runs them.
