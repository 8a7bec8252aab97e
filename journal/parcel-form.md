# The form in which a parcel is kept

## The problem

Every validator keeps every parcel of an epoch, in memory and in its write-ahead log. A vote arrives in 33 to 45 bytes, since
[a link](parcel-encoding.md) sends a bundle's signature once and leaves out hashes that it has sent before. It was then expanded to 112
bytes, and kept so in both places. The aims are a log of what arrived plus a tenth, and 120 bytes of memory for each vote of an epoch.

## The log

A parcel is logged as a short list, as on a link. All lanes share one table of hashes, which begins afresh in each segment and at each start.

| option | why not |
|---|---|
| the very bytes that came in | They rely on a connection's table, and so on frames that the log never sees: repeated parcels, refused ones, and those of epochs that are pruned. |
| a table for each lane and epoch | A segment can be pruned in the middle of an epoch, which leaves lists that cannot be read. Each project's hash would be stored 25 times. |
| a table for each sync | A sync has a few hundred votes, so most would carry their hash: up to 58 bytes in a bundle of three (computed). |
| **a table for each segment** (kept) | The log is pruned by whole segments, and damage cuts off only its end. So whatever is left can be read. |

The reader needs no mark where a table begins, because a writer never leaves out what its own table has not seen. A liar can make the
table forget honest hashes. Then a lone vote takes about 105 bytes at worst, which is still less than before.

A folder that may yet go back to an earlier release is written in the plain form. The writer changes form at the moment when the label is
raised, and both forms are read from one log.
