# A project's last agreed hash

## The problem

One quiet epoch turned `latest` into no consensus, and one vote of three read like any other result. A reader who wanted
"the last hash with at least k backers" had to walk back through the batches, one request for each.

## Finding it

Only the last option was built, so the others' costs are estimates.

| option | why not |
|---|---|
| Walk back for each request, up to a limit, and give a cursor | Every reader pays again: a second of a server's time for each quiet day |
| Cache each project's most backers for spans of 16, 256 and 4,096 epochs | The cache grows with the history, and evicting from it can undo a long search's progress |
| Keep an index on disk | It would be quick after a restart too. But it is a new stored format, which must follow rescues, gaps and pruning |
| **Keep in memory each result that no later one matches in backers** | A restart loses it |

A result can be the answer for some k only if all later ones have fewer backers. So the index has a few pairs for each project, however long
the history is. It is filled backwards from the newest batch, only as far as a question needs, and for all projects at once. A server that nobody asks does nothing.
Searches have one thread, in turns of 8 MiB, and a request has 512 turns. A batch that the server lacks stops the search, and is never taken for a quiet one.

## Believing it

A proof for every later epoch would show that the hash is the last. At about 6 KB each, that is over 40 MB for a quiet day, and the whole history for "there is none".
A header could instead commit to each project's last results, but that changes what is signed. So clients take the newest proved answer of f + 1 validators.

They first read the latest batch, which usually has the answer, and then needs nobody's word. Its epoch goes to the validators as `seen`.
Without that, the honest one among the f + 1 could be a moment behind, and confirm a liar's older hash.

Two kinds of client can never get f + 1 answers: one that knows a single URL, and one whose validators have deleted those batches.
An error would make the call work in busy epochs and fail after one quiet one. So they get the newest proved answer, marked as unconfirmed.

## Measured

`cargo bench --bench last_agreed` at `0313b46`, with four validators and 2,000 projects, on 32 idle cores of an AMD EPYC, and with the archives in the page cache.
Python and TypeScript ran through its `--then`. Each figure is the median of 50 calls, in ms, as a range over three runs.

| quiet epochs | 2 | 7,200, without entries | 500, of Quarry's size |
|---|---|---|---|
| **a validator's first search after a start** (one call) | 2.0 to 3.1 | **978 to 1,100** | **103 to 119** |
| its later ones | 0.6 to 0.7 | 0.6 | 0.8 |
| Rust | 1.6 to 1.8 | 4.7 to 5.1 | 2.4 to 3.7 |
| Python | 1.8 to 2.0 | 2.0 to 2.1 | 2.0 to 2.3 |
| TypeScript | 7.2 to 7.7 | 8.5 to 9.9 | 8.0 to 8.4 |
| the command line, with its start | 15 to 17 | 15 to 18 | 15 to 18 |

Rust went first, so some servers were probably still filling their indexes. TypeScript's first call takes 104 to 120 ms. Listing 2,000 projects takes
7 to 9 ms in Python, and 2 to 4 ms in TypeScript.

**The first search is the gap that remains.** A full batch takes 0.23 ms, so a quiet day takes 1.6 s and a week 11 s, or as long as the disk needs for 3 GB a day.
A project that never had enough backers needs the whole history. Clients may then run out of patience, and must ask again, or give `from`. An index on disk would close this.

We guessed that TypeScript would spend most of its time on the ten equal answers of a committee of 25. Verifying only the first took a call from 100 to 77 ms,
in one run on a busy machine. The client already remembered each signature.

## Under faults

Six Python readers asked at random for 70 s, on seven validators with 2,000 submissions a second and epochs of 1 s. Every 6 s one server was killed and another paused,
the log included. All 10,851 answers were confirmed, and none failed. Each was a true result, and none passed over a batch that any server had reported before the call.
An earlier run judged by the clock instead: 157 of 11,006 answers lacked the epoch that had just ended, and none lacked an older one.

## Listing projects

`voters` is in a new route, and not in `/v1/projects/{project}`, because the released Rust client refuses unknown fields in that record.
The clients don't use the route, which has no proof. They count from the genesis and the amendments.
