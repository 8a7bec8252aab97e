# Proofs from old batches

## The problem

Only the last `late_window` batches are in memory. A proof from an earlier one read its whole record, decoded every entry and hashed every page, and two such batches were cached.
With 1.2 million entries a server gave about 30 proofs a second to readers who moved among more than two, and held up the indexers meanwhile. The aim was 3,000.

## The roofline

A proof is one page of entries, one of results, and their paths: under 3 kB. If all of that were stored ready to send, it would cost a few reads of the page cache, or about 20 µs, which is less than its JSON does.
But whole pages and trees take 53 bytes an entry, where the archive takes 4.

## The options

Only the last was built.

| option | why not |
|---|---|
| cache more decoded batches | 17 MB each, and a reader who walks through the history still misses every time |
| an index in a store of its own | One more sync before a batch is visible, or a gap in that store after each crash. It must also be cut, set aside and deleted in step with the archive. |
| begin a new group at each stretch, so that stretches decode alone | The simplest, but it changes the bytes of `/binary`. |
| **an index at the start of the batch's own record** (kept) | |

The index cuts the entries into subtrees of 2,048, and the results into subtrees of 256. For each it has the first key, the path to the root, and the decoder's state, which is the group that it begins in and those of that group's
earlier hashes that it names. A proof reads a table of first keys (33 kB at 1.2 million entries), and one subtree of each list.

The record's checksum covers only the whole. So the table and the header have a hash of their own, and the proof is verified against that header before it is given out. If anything fails, the server reads the whole record as before,
which finds the damage and has the batch fetched again. A batch of up to 4,096 entries has no index. Nor has any in a folder that may yet go back to an earlier release.

## What it gains

Four validators made four batches of 1.2 million entries (`bench --workload wave --validators 4 --scale 10 --fleets 1 --epochs 10 --shares 1,1,1,1,0.001`). Once those were old, six connections asked one validator for the fates of 400 listed votes,
drawn at random from all four, for five seconds at a time. These are development builds on a very busy machine, with the records in the page cache.

| | proofs a second | disk, MB |
|---|---|---|
| before | 25, 31, 30 | 138.6 |
| after | 4,463, 4,234, 4,751 | 139.4 |

The disk includes the write-ahead log. The index is about 0.2 MB a batch. The hash of the table came after this run, and costs some 20 µs a proof by arithmetic.

## What is left

- Batches that earlier releases stored have no index, and stay as slow as they were. So do copies that mend a damaged batch, and entries that come back after a rescue.
- Only a submission's fate uses the index. `/entries` and `/v1/outcomes` still decode a whole old batch.

## A wrong guess

That verifying each proof made a checksum of the table needless. A damaged key can send the search to the stretch before, and the proof then has a page too many. It still verifies, but is not the one that other servers give.
