# How many syncs a batch waits for

## The problem

With every sync slowed to 200 ms, the lag was 2.3 s. At 2 s it was 27, which breaks the promise of a batch within two epochs.
So the lag was 11 to 14 syncs in a row. The simulator gives the same figures, once every sync in it takes a fixed time.

## The count

| sync | what a crash could undo without it |
|---|---|
| the closing parcel | We could sign another parcel for that height, which is a fork |
| the digest | We could seal another, or ack a parcel that the first leaves out |
| the pick | We could send two picks |
| the signed echo of the favourite's pick | We could echo another, or NEVER. We could also lose the digests that it says we hold |
| the vote, with which the batch's signature goes | We could vote the other way |
| the batch | We could deny a batch that we had shown |

We expected to find some that safety does not need. It needs all six, and none was removed. The other five to seven were **waits**:
when a peer's message came, the disk had just begun on something else. That was a parcel of the next epoch, the first of the peers'
digests, a position written at a heartbeat, or a vote on a pick that would not win. After each batch the disk also took two more syncs,
for the write-ahead log and the key folder, which nothing could share. Those count once agreements overlap.

## The options

| option | verdict |
|---|---|
| send before the sync | Rejected, by the table above |
| several syncs of the log at once | Not built. The log tells damage from a torn end because each frame is synced before the next is written |
| **A. Around a cutoff, other writes wait up to one sync's time for the next of the six** | Chosen. Votes on other picks wait only a quarter of that, since they decide the batch if the favourite loses |
| **B. A batch overtakes records that are waiting so** | Chosen |
| **C. The key folder's record is synced beside the log** | Chosen |
| **D. Later steps share that sync** | Chosen |

A and D apply only after two syncs in a row have taken 50 ms or more.

## Why each is safe

- **A** only delays a step's writes together with its output. A slower disk would do the same.
- **B.** The seat was serving in the overtaken steps, and neither reached the outcome nor signed it in them. So our vote and signature belong to
  earlier steps, which are synced first, and no mark of a lost disk is among those records. A gap's signature rests on the archive alone.
  A crash can now leave the batch without those records, none of whose output has left. That is the disk of a validator which never
  took those steps, and was sent the batch by a peer.
- **C.** The record says only how far the archive has been, and still follows the archive's sync. The step's output waits for both.
- **D.** The order on disk stays the same: the batch, then its step's records, then later records.

## Figures

The median lag in ms, in the simulator: four validators with the world's round trips, a light steady load, seven epochs, and one seed.
With instant syncs it is 210.

| each sync takes | before | A alone | B alone | A and B | and C | and D |
|---|---|---|---|---|---|---|
| 60 | 758 | 705 | 757 | 684 | | 686 |
| 200 | 2,166 | 1,754 | 2,148 | 1,601 | 1,637 | 1,603 |
| 500 | 5,053 | 3,755 | 5,056 | 3,257 | | 3,257 |
| 1,000 | 13,037 | 7,261 | 13,052 | 6,259 | 6,260 | 6,259 |
| 2,000 | 26,100 | 23,245 | 24,049 | 22,202 | 18,646 | 16,680 |

A and B moved the median receipt from 736 ms to 759 at 200, and from 3,927 to 3,599 at 1,000. Shorter waits lost: with ten
validators at 200, a quarter of a sync gave a lag of 2,217, half gave 2,065, and a whole one 1,939. A sixteenth for other votes gave 8,242 at 1,000, against 6,451.

On real processes, in the outside checker's `disk-slow-all-*`, one run each on a busy machine. These are the lags of the first four slow epochs:

| each sync takes | before | after |
|---|---|---|
| 200 | 2,221 to 2,391 | 1,394 to 1,506 |
| 1,000 | 11,364 to 13,454 | 6,513 to 7,033 |
| 2,000 | 19,260 to 29,303, which fails | 13,670 to 17,126 |

## What is left

Heartbeats wait for the disk like all else, so with syncs of a second or more, peers often seemed silent and clients got `no_quorum`. [That is fixed](bugs/freshness/slow-syncs-pass-for-no-quorum.md).
At 1 s, one validator refused 16 of 221 requests, against 7 of 224 before. At 2 s it refused 117 of 269, against all, and only 14 had receipts within the checker's 5 s. In the simulator, 79% of votes
count in their own epoch at 2 s, against 4% before.
