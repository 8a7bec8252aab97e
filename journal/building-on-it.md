# Building on it, from the docs alone

A developer who had read no source took a block's hash from `anvil`, through a fleet of 2,000 keys and a mesh of 4 validators, to a contract of
their own (59,643 gas) and a page in Chromium. That worked with `tidemark submit --keys`, and to the contract with Python too. Rust was taken as far as outcomes.
The program was a release build of `9322e9a`.

The fleet was killed three times while it sent 10,000 votes. Each vote that the next run reported was listed in a batch. Those of one run were late, as their time
fell in an epoch that had ended. With the anchor log frozen or dead, its first receipt came 0.2 to 0.4 s after a start, and the last of 2,000 by 0.82 s.

## What tripped us

| what happened | what we did |
|---|---|
| Votes for the devnet chain's latest block were late, twice out of two. The relay's post makes a block just after the cutoff. Epochs began 57 ms past a second, so the block's time, in whole seconds, fell before it. `date +%s` has the same trap. | A devnet starts on a whole second. Four of four were then backed. The guide says when a vote is late. |
| TypeScript lost every vote of a burst, and of a restart. | Both are below. |
| The fleet's store grew without end. | That is below too. |
| After a crash, resumed votes named project `p20` as `2021`, so a program could not match them to its lines. | The store has a table of unanswered votes, with each project as it was given. |
| After a run with a wrong project, each start in the next four epochs sent those votes again, and exited with 1. | A refusal for good takes a vote out of that table. |
| The contract's guide passed a `batchHash`, which is not in the reply that it named. | It says where to get that. |
| `client.scores(fleet.keys, …)` said "Can't extract `str` to `Vec`", and the key `3.key` got only "no such key". | Both say what they take. |

Other mistakes got a clear message: milliseconds, a block's number for its time, unregistered keys, a second fleet, a text file as the store, a wrong genesis hash. Quotes and CRLF were read.

We left these. `pip install` compiled for 9 minutes on this machine, or 12 of processor time. A line that is given again after a crash is reported twice if it had been saved.
`tidemark agreed` took 5 s with the anchor log frozen, and 0.05 s with it dead. A `hashlib` object in place of its digest gets a library's message.

## Times

Each is one run, in milliseconds, with processor time in brackets. The 32 cores had a load average of 80 to 175, so trust only the brackets, and those to a factor of two.
Python is the release wheel, and Rust the optimised debug build, both from before these changes. TypeScript is from after them, except where marked.
Each figure of the command is a whole process, and its outcomes are the same lines given again with `--wait`. Each key votes three times.

| | command | Python | Rust | TypeScript |
|---|--:|--:|--:|--:|
| **1 key, 4 idle validators** | | | | before the changes |
| start | 137 (63) | 322 (165) | 23 (10) | 601 (255) |
| submit | 317 (75) | 112 (16) | 41 (13) | 1,019 (746) |
| outcomes | 188 (71) | 4 (2) | 2 (1) | 125 (37) |
| one epoch's score | 116 (31) | 50 (10) | 66 (5) | |
| a result | 91 (23) | 2 (1) | 8 (0) | 45 (7) |
| last agreed | 42 (21) | 14 (3) | 11 (0) | 64 (24) |
| 2,101 projects | 35 (25) | 22 (21) | 17 (3) | 130 (36) |
| follow 5 batches | 75 (17) | 12 (5) | 12 (1) | 139 (91) |
| **2,000 keys, the same mesh** | | | | |
| start | 155 (101) | 233 (181) | 91 (41) | 2,671 (1,381), before |
| submit | 980 (569) | 744 (388) | 335 (198) | 42,331 (38,162) |
| outcomes | 821 (312) | 358 (110) | 315 (54) | 26,598 (24,961) |
| **2,000 keys, 25 validators, rated load** | | | | 100 keys |
| start | 299 (103) | 507 (226) | 648 (64) | 1,401 (791) |
| submit | 3,754 (598) | 11,254 (623) | 4,823 (281) | 16,350 (7,893) |
| outcomes | 4,072 (333) | 3,509 (148) | 1,363 (78) | 10,478 (3,363) |
| one epoch's score | 1,338 (143) | 448 (70) | 1,227 (85) | |
| a result | 235 (37) | 51 (2) | 24 (0) | 515 (138) |
| last agreed | 166 (50) | 89 (2) | 20 (0) | 197 (10) |
| 2,101 projects | 182 (53) | 304 (25) | 392 (8) | 366 (76) |
| follow 5 batches | 236 (42) | 393 (33) | 200 (12) | 743 (188) |

The large mesh was starved: its lag reached 4.4 s, and up to 37% of a batch was late. The three fleets had all 6,000 votes backed even so, and TypeScript 190 of 300.

- **Voting within 2 s of a start.** On that mesh the first receipt came after 1.14 s, and the last of 2,000 after 2.24. With the anchor log frozen, they took 1.01 and 2.42.
- **Python's 20,000 a core-second** holds for large calls. With 25 validators, `benchmark.py` gave 24,600 and 24,200 for one `send_many`, blocking and under asyncio, and 38,300 for
  many `submit_many` at once. It gave 15,700 for those in turn, 6,900 for single votes at once, and 520 for single votes in turn. The fleet above, which also saves all, did 7,800 to 12,000.
- **A day's score in two minutes** holds, against the 25 stand-ins of `score_speed` on loopback. For 2,000 keys it took 33 s (72 of processor time) by the command, 41 (64) in Python and 36 in Rust.
  Its 4 GB would need 270 Mbit/s.

## The worst gap: a burst in TypeScript

Each vote under way fetched and hashed the registry's amendments for itself. Once they shared that, all were still signed before any reply was read, so the client's own work
set off its copies and used up its patience. Now eight begin in each turn of the event loop. Votes that were timely, late and lost, with seconds of processor time:

| votes at once | before | sharing the look-up | and taking turns |
|---|---|---|---|
| 300 | 0, 300, 0 (28) | 300, 0, 0 (3.8) | 300, 0, 0 (3.4) |
| 1,500 | | 0, 1,500, 0 (17, with a profiler) | 892, 608, 0 (15) |
| 6,000 | 0, 0, 6,000 (42) | 0, 2,983, 3,017 (45) | 736, 5,264, 0 (38) |

**The collapse is gone, but the gap is not.** A vote still costs 6 to 11 ms, or 26 with 25 validators, which is hundreds of times Rust's cost. The profile is flat: signing is a fifth, and `fetch`,
the receipt and the collector each about an eighth. Only bundles and merged requests would help much, and they would be a second copy of those rules. The README sends large submitters to a fleet.

## TypeScript through a restart

It retried one validator at a time, from a budget of five. Now a vote that can still count comes back for a round of f + 1 tries after 2 s, and then each time half way to its cutoff.
It does not if f + 1 say `busy`, or if that submitter has given up on a vote since its last receipt. Coming back after a third of the time that is left cost 73 requests a vote in a long outage,
against the 54 that its test allows.

Seven real validators were stopped for 4 s early in an epoch, and five came back. In each of three runs, the old client lost all 48 votes, and the new one had all 48 backed.

## A store that stops growing

It keeps the latest million votes. At first (`d68ef457`), when a block's votes would not fit, their transaction deleted the oldest epochs, about two votes for each new one at most.
That replaced `--keep EPOCHS`, which only the command had. No number of epochs suits all: a day is 36 GB for 2,000 keys with three projects, and 18 MB for one.
A million is 33 minutes for such a fleet, and 46 days for the single key.

With 6,000 votes an epoch and room for 30,000, the file stayed at 34 MB from the 4th epoch to the 14th. With room for all, it had doubled by the 7th. Saving a block's votes took 0.05 to 0.11 s in both.
With the default and 96,000 votes an epoch, it stayed at 1.4 GB from the 9th to the 16th, and a start from it had its first receipt after 0.14 s. Both meshes had 4 validators.

**That was wrong.** A receipt is the only proof against a mesh that has dropped a vote, and nobody had looked whether it had. Now a task in the background reads the oldest epoch's
verified batch, as [a score](scores.md) does, and deletes only the receipts whose votes are listed by their deadline, and the votes that have none.

- A vote that was promised its own batch, but is listed as late, keeps its receipt. A proof for each vote would not have shown which later batch lists it, and costs a large fleet ten times the bytes.
- If no server keeps the batch, the receipts stay, and the next run asks again. So the store grows if every server keeps fewer epochs than it does.
- What stays takes no room from the latest million. Nothing reports it: `--wait`, `outcomes` and scores are how a submitter learns of a dropped vote.
- A full fleet downloads a batch for each epoch, which is 4 GB a day at the rated load, however few keys it has. It does so as its votes end, which may be in a wave. Runs that end within a moment may delete nothing.

Two fleets of 2,000 keys each sent 6,000 votes an epoch to 4 validators, for 18 epochs of 3 s. This is one run of the optimised debug build, on a busy machine.

| room for | last receipt of each of the last ten blocks | file | the same from a new start, with room for none |
|---|---|---|---|
| all | 0.30 to 0.44 s | 128 MB | 0.63 s |
| 36,000 votes | 0.29 to 0.40 s | 64 MB, from the 8th epoch on | 0.71 s |
