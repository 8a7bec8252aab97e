# What each call takes, and trying to break the new clients

Someone who had written none of it used the product as a snapshotter and a reader would, on real processes. The machine had 32 cores and a load of about 115, so the times show gaps, and not limits.

## Each call, timed

Four validators on loopback, with epochs of 4 s and about 12,000 submissions in each. The small network has 4,000 keys and 200 projects. The large one has 400,000 and 20,000, and 1% of its keys vote.
Times are in ms: the median of three, but of one or two for a fleet. The command starts afresh each time, and so includes the start. *Summary* is a client that was given that in place of the genesis.

| call | small: command | Python | TypeScript | large: command | Python | TypeScript | large, summary: command | Python | TypeScript |
|---|---|---|---|---|---|---|---|---|---|
| opening a client | | 7 | 74 | | 338 | 2,053 | | 0 | 1 |
| a first vote, to its receipt | 75 | 19 | 50 | 443 | 25 | 55 | 65 | 45 | 107 |
| a fleet's first block of 3,000 votes, with its start | 299 | 269 | | 756 | 602 | | 630 | 307 |  |
| its next block | 176 | 163 | | 730 | 259 | | 203 | 165 |  |
| an outcome, from the cutoff | 144 | 36 | 94 | 511 | 38 | 87 | 135 | 38 | 164 |
| a block's outcomes, from the cutoff | 67 | 91 | | 61 | 84 | | 58 | 53 |  |
| a fate, asked later | 33 | 1 | 63 | 327 | 2 | 48 | 28 | 3 | 61 |
| a result | 29 | 1 | 6 | 363 | 1 | 6 | 36 | 4 | 12 |
| the last agreed hash | 37 | 1 | 4 | 377 | 1 | 13 | 32 | 1 | 4 |
| a batch | 36 | 2 | 17 | 304 | 7 | 53 | 27 | 22 | 48 |
| a stream's batch, from the cutoff | 61 | 50 | 97 | | 70 | 132 | 63 | 83 | 122 |
| the list of projects | 27 | 88 | 9 | 877 | 192 | 355 | 341 | 453 | 3,945 |
| a score over five epochs | 47 | 18 | | 781 | 43 | | 61 | 44 |  |

TypeScript has no fleet and no score. The command's stream was timed only with the summary, and its outcome is `verify --wait`, which also waits for the anchor log.
No call took over 1.1 s in its slowest run, but for TypeScript's reading of the large genesis, and the first score, which waited 3 to 4 s for the batches that might list late votes.

**The worst gap was a failure.** With 400,000 keys the genesis is longer than TypeScript's limit of 16 MiB on a reply. So a client with the summary could not list projects. Looking a name up without `validators` needs the same download.
The summary counts the keys and projects, and the client now allows 200 bytes for each. A flat 256 MiB, as in Rust, would let one liar send that much to a page on the smallest network.

The next gap is reading the whole genesis: 0.3 s for each command, and 2 s in TypeScript. The summary removes it from all but the list of projects, so it was left.

## Trying to break it

| what | how | result |
|---|---|---|
| summaries | 43 ways of saving or mistyping the file, and 42 edits of its fields, in all three clients | None was misread. A slip in the JSON was blamed on the field `summary_hash`, which is fixed. |
| an edited genesis | `submit` | No receipt, but after the first three epochs the error blamed the addresses, since no header verifies that would make the refusals credible. It now names the genesis. |
| `--wait` | A fleet, `submit` and `verify`, directly, by TLS, through gateways and from one URL. For 130 s all servers were killed, or frozen, or two of four, or the log. Once the log and a validator came back empty. | All ended rightly within 1.7 s of the return, and took at most 0.6 s of processor time. One that starts from a single URL while that is down exits with 3. |
| a crowd's failover | 13 validators and 60,000 keys. Four were behind a stand-in that refuses, drops packets, never shakes hands, swallows requests, votes or outcomes, says `busy` or `recovering`, drips, sends nonsense or takes 4 s. Or all were behind a proxy. New Rust and TypeScript clients voted 1, 6 and 9 s into 12 s epochs. | All 1,008 votes counted. The slowest receipt took 6.0 s, and the slowest outcome 49 s. On the final code all counted again, with 6.1 s and 35 s. Only the third that sent a vote which was already signed took a crowd's times. The rest first looked their key up, which probably showed them how small the batches were. |
| a crowd across a handover | Two of seven left, one of them silently, and a third froze. Half of 120 clients had slept through it. | Of 779 votes one was late. It was a sleeper's, with about 4 s left and three of its seven validators gone. |
| a full server | A limit of 1,024 files, 16,000 silent connections and then 6,000 idle ones with TLS | Old and new connections' votes all had receipts within 0.11 s. |
| pauses | Two to four of four validators were frozen for 2.5 to 4.5 s | Nobody said `busy`. All 400 votes of this release's Python client and the last's were on time. |
