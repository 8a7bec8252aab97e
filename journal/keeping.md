# What may be deleted, and when

**The problem.** Testers lost anchored batches and attestations in seven ways, with only ordinary faults. Each time,
something was deleted because it could be had again, and what it could be had from was deleted too.

## Old batches

| option | why not, or what it costs |
|---|---|
| Delete only while enough peers say that they hold the batch | Those who keep less would delete on each other's word, and one absent keeper would fill every disk. |
| Have the log read its batches back, and let it resume after a hole | The log would still have the only copy. |
| Store the deleted batches hollow | After a rescue, f + 1 hollow copies make a peer give up entries that someone still has. |
| **Keep headers and results apart, for good** | 240 GB a year at the rated load, against 1,460 GB for whole batches. |

A new disk fetches these *outlines* from the log, and failing that from other validators. We first thought the log
enough, [and it was not](bugs/history/voting-without-the-outlines.md). We first kept the folder's label, since the program before ignores the new
files. But that program would go on deleting batches without their outlines, so the label is now `validator 5`. Only
the peers' format decides whether an upgrade must be scheduled, so validators can still be restarted one at a time.
Readers are still told `not_kept`, and ask the log.

## Shares of a retired key

An attestation can be made again only from the header and from a quorum's secret shares.

| option | why not, or what it costs |
|---|---|
| Erase after our own signature shares are made, or after a day | The rule before. Signature shares are on one disk each, and nobody copies them. |
| Require `directory` | Existing settings would stop working, and a new disk would still be `ready` too soon. |
| Count every missing attestation against `ready` | Where one is already lost, no validator would ever be `ready` again. |
| **Erase once a quorum of the newest committee serves all that we hold** | A validator that cannot ask them keeps its share, and warns. |

A new disk makes one pass over the retired keys' epochs before it is `ready`, and a quorum must answer each page.

Reading the code for this showed one more way to lose them. A failed read of the file of attestations gave empty slots,
which the signer then wrote over. Now a slot only ever improves, and a failed read is not taken for an empty one.
