# Changing the committee

**The problem.** A validator whose operator left, or whose key was lost or stolen, could be replaced only by founding a new network.
Everything in the protocol assumed one committee: tables by validator, the coin, the order of favourites, and above all recovery, whose
proof counts on the same peers remembering a validator's position and reporting the highest batch.

## The options

| | what it takes | what a client sees |
|---|---|---|
| One validator, whose committee is looked up for each epoch | Stable, sparse seat numbers in every table. A recovery proof in which witnesses come and go, and a start that needs a quorum of two committees at once | nothing |
| Stop at the old era's last batch, then start the new | The least code | Receipts wait for the last batch, a handshake, a recall and an announcement: about five round trips, and more if the last batch is slow |
| **One whole validator for each era, side by side** | A wrapper, and connections for each era | nothing |

Only the third was built. The other two were set aside on paper, so there are no figures for them. The second looked simplest until
it turned out to need two validators at once anyway: the old committee must go on serving its last batch to those who lag.

The third leaves the protocol almost as it was. `Validator` gained a filter on the epochs that it opens, an input for batches that another
seat has made final, and one refusal. The proof of recovery stays inside one committee, with three additions, which
[docs/committee.md](../docs/committee.md) has.

## What writing the proof first showed

- **A signature must name its era.** If a committee grows from 4 to 25 and keeps the 4, a liar can strip a receipt down to three honest acks of
  those 4, and a client that has not heard of the change takes that for a quorum. So validators sign under the hash of their era's amendment.
- **A new seat cannot simply begin as `init` would.** A wiped disk that catches up passes the handover again, and would look new each time. Nor can it
  count as forgotten, or a power cut between the handover's batch and the seat's first record would stop the whole mesh for good. Hence the rule that a
  seat inherits the answer from the journal.
- **Batches from another seat must not move a position.** The position would then run ahead of the disk as it was found, before the peers had been
  asked, and a crash would hide a rollback.

## Smaller choices

- **The header carries the whole council**, and so do the digests that propose it. It costs 32 KiB at most, once, and a reader needs nothing but headers.
- **One signature is both agreement and readiness.** A second list would let an operator agree while their validator is down, and would double the commands.
- **Newcomers follow over HTTP**, and are not guests on the peers' port. A validator that has slept through its era needs HTTP anyway, since nobody that it knows
  may be left.
- **Validators are numbered afresh in each era**, in order of key, as the ceremony numbers its shares. Bars and the order of favourites therefore start afresh too.

## How it was tested

At first the simulator had a second world for this, with the same storms, liars and audit. It has since been [merged with the first](simulation.md).
It ran 5,000 seeds before validators could skip old batches, and 1,500 after. A seed has 1.6 handovers on average. One failed, and the judge
was at fault: seed 1004 put back a disk that did remember the epochs which the judge still took for forgotten.

| planted bug | caught by |
|---|---|
| the old committee opens the new era's epochs | seed 0 |
| every seat with no records is taken for forgotten | seed 0 |
| one seat prunes the other's records | seed 2 |
| the new committee inherits the old order | seed 17 |
| a new seat that forgot does not sit out | seed 19 |
| bars outlast their era | seed 79 |
| late submissions are not passed to the new seat | nothing at first, since no client named the next epoch. Now `a_handover_on_a_sound_mesh_refuses_nobody` |
| every seat with no records is taken for new | only a unit test. In the seeds, the peers' positions still gave the lost disk away |

On real processes, on one busy machine and with 4 s epochs, a mesh grew from 4 validators to 25, recovered a wiped disk, and replaced all 25 at once.
All 67,298 genuine submissions had receipts, the longest wait was 323 ms, and the longest lag was 326 ms against a median of 79. That is one run, at 600 submissions
a second and with no delays on the links. Under a load average of 150 the same test once failed with `too_late`, and the cause was not found.

## What is not done

- A handover has not been timed under the whole of `quarry`.
- No test needs the rule that a new seat counts its sitting out from the old era's last batch. It rests on the proof alone.
- Readiness is a word given when signing. A validator that dies between then and the handover counts among the f.
- The ceremony needs every member of the next committee. One that is down must be left out, and added again later under a new name and key.
- No amendment is applied between a handover and the new era's first batch, so a change to the registry may wait `window` epochs longer.
- Every release so far speaks version 1. The switch is tested with the same code under the number 2.

## A handover under full load

Under `quarry` with world round trips, on one machine, the `replace` action gave the 8 busiest validators' seats to new processes (`b46cdc1`, one run of 9 epochs).
All 1,085,513 submissions were receipted, with a p99 of 319 ms. The worst lag was 705 ms, against a median of 571.
