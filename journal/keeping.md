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

A new disk fetches these *outlines* from the log alone. Every validator knows the log's URL, and the others refill or
mend the log, so no new message is needed. The program before ignores the new files, so the folder's label stays.
Readers are still told `not_kept`, and ask the log.
