# When a reader asks the anchor log about rescues

## The problem

A rescue begins a new era, so the batches that it replaced fail for a reader who has heard of it. But a liar that keeps such a batch
can also leave the rescue out of its replies. Fates and outcomes are read from validators alone, so a reader might never hear.

## The options

The figures are arithmetic, for 40,000 snapshotters and epochs of 12 s.

| ask the log | requests to the log | a replaced batch passes | if the log hangs |
|---|---|---|---|
| only when a reply names a later era | none | for as long as the reader asks only liars | no cost |
| also when the client opens | one for each start | the same, for a client that was already running | each start waits |
| before every read | 3,300 a second | never | every read waits |
| every 20 s | 2,000 a second | for 20 s | no cost |
| **before believing a batch that is over 20 s old, at most every 20 s** | none from a snapshotter whose submissions are on time | for 20 s | a reader of old batches waits 2 s in each 22 |

The last one won. A batch that ended less than 20 s ago can only have been replaced within those 20 s, so it needs no question.
Asking more often would buy little: a batch that is not anchored can be replaced a moment after it is read, whatever the reader does.
[The API's page](../docs/api.md#after-a-rescue) lists what remains.

The same goes for a receipt that answers a submission, by the epoch that it names. [Those were once left out](bugs/rescues/replayed-receipt-after-a-rescue.md).

## Wrong guesses

- We first meant to ask before sending a read. A liar can hold its reply for 40 s, so the client asks once the reply has come.
- We took each era's validators to follow on from the era before it in the list. After a rescue during a handover, the list has the old
  council, the new, and then both again, and the founders who were leaving lost their URLs.
