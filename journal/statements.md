# Outcomes from a signed statement

## The problem

In [the field](crowd-benchmark.md#what-fills-first), outcomes were the first thing to fill a validator's 200 Mbit/s, from 50,000 clients. A batch is sorted by project, so each vote needed
a page of entries, a page of results and two paths, besides the header and its 17 signatures. Three votes took 7.8 to 8.5 kB, and all of an epoch's left at once.

## The options

| proof of three votes among 400,000 submitters | bytes | |
|---|---|---|
| [the batch's own trees](outcomes.md) | 8,519, measured | Kept as the fallback, and for released clients. |
| a tree by submitter, under 17 Ed25519 signatures | about 2,000, computed | Not built. |
| that tree's root in the header | about 2,300, computed | Not built. It changes every batch, and puts the tree before the batch's signatures, and so into the lag. |
| **that tree, made after the batch is final, under one threshold signature** | **892, measured** | Chosen. |

Each honest signer has stored the batch, so the statement also [settles](readers-and-rescues.md) it, and an outcome no longer waits for the anchor log.

## Choices within it

- **Runs of absent submitters have leaves of their own.** The first design gave each voter a leaf that names the next voter, and commits to its rows by a second hash, so that an absent
  neighbour need not be sent 1,600 rows. With empty leaves there is one kind of leaf and one hash for it, and a proof of absence is always the shortest. The price is up to twice the leaves, if few numbers vote.
- **A request names submitters, and not claims.** It is 16 bytes, shows no vote before the cutoff, and one form serves a lone client, a fleet and a gateway.
- **Shares are pulled, and nothing is built unless someone asks.** Pushing each share, and repeating the last few, would make every mesh pay for trees that nobody reads. The asker's repeats also cover
  lost messages and restarts, so nothing is stored. Clients ask before the cutoff, so the ask costs them no time.
- **A bad share mutes nobody.** It is left out for that epoch. Muting would let a fault in the tree reach the voting.
- **The wait for a statement grows with the batch.** With at most f faults the statement always comes, and the fallback for 23,500 clients would take 8 s of a 200 Mbit/s uplink. So a validator waits 2 s,
  and 6.8 s at 1.2 million entries, before it sends clients to the longer proofs. That rests on arithmetic, and not on a run.
- **Only two epochs are kept.** That covers a vote that is one epoch late. Anything older gets the longer proof.
- **One task waits for all of an epoch's requests,** so each is woken once. The older route wakes each request every 1.5 s, and then for the batch, the attestation and its turn.
- **The simulator makes statements only if `awaits_outcomes` is set.** It computes real pairings, and all its earlier seeds stay the same. `sim/tests/sim/statements.rs` plays forgers, withholders,
  restarts between the batch and the share, and 120 drawn storms. It checks that no share leaves before its batch is held beside the key.

## Measured

These are development builds, on 32 cores with AVX-512 that had over three times as many busy threads. So the bytes are exact, and the times are upper bounds.

`tidemark bench --workload crowd --spread --validators 7 --scale 0.1 --epochs 4` has 4,000 lone clients on loopback. The two runs were side by side, one each, and both loads ran late.

| | egress for each client and epoch | validators' cores | outcome p50, p99, ms |
|---|---|---|---|
| before | 10,252 bytes | 0.61 | 524, 818 |
| with statements, and with the parcels in columns that came meanwhile | 3,689 bytes | 0.54 | 337, 740 |

`cargo bench -p tidemark-types --bench outcomes` gives the parts, on one thread. Each figure is the worse of two runs.

| voters, with three votes each | the tree | the same, first version | a proof: bytes, µs | from the batch's trees: bytes, µs | 340 keys together, bytes each |
|---|---|---|---|---|---|
| 40,000 | 18 ms | 27 ms | 787, 0.8 | 7,808, 7.6 | 362 |
| 400,000 | 208 ms | 345 ms | 892, 2.1 | 8,519, 15 | 464 |
| 400,000, of 4 million numbers | 422 ms | 519 ms | 924, 2.4 | 8,519, 14 | 496 |

*Wrong guess:* that hashing would be the tree's cost. The first version sorted the entries' indexes, and read each row back from the batch, and those cache misses cost more than the hashes.
The tree now keeps the few different rows, already encoded, and sorts by radix. With sparse numbers there are twice the leaves, and their lengths alternate, so they cannot be hashed 16 at a time.

## Readers

Without the log there is no attestation, so readers were one batch behind. We could have had each request for a settlement ask for the statement, but then one follower would make the whole mesh build every tree.
So a validator asks for itself, when an attestation is 750 ms overdue, and at once if the last one never came. Only then does it give the statement as a settlement. Observers get none.

## Fleets

A fleet asks for up to 1,024 votes' outcomes in one request, where it made 16.

It also [downloaded every batch](bugs/clients/full-fleet-downloads-every-batch.md), before it deleted that epoch's receipts. By then the statement is long gone, so a fleet checks each epoch just after its end, and
stores a hash of the receipts that passed and of their era. Another receipt, or a rescue that replaces the batch, changes that hash, and the batch is then read as before.
*Wrong guess:* that a multiproof would serve every fleet. It takes about 400 bytes for each key, and a whole batch about 10 for each voter, so beyond a fortieth of the voters the batch is shorter. We drew the line at 256 keys.

## What is left

- TypeScript asks in JSON, which doubles the bytes, but spares a browser the round trip in which it asks for permission.
- After an outage, several batches become final at once, and all but the last two get no statement. Their clients use the longer proofs.
- A stranger can make every validator build each epoch's tree. That is bounded, and is what a crowd does anyway.
