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
- **Only two epochs are kept.** That covers a vote that is one epoch late. Anything older gets the longer proof.
- **One task waits for all of an epoch's requests,** so each is woken once. The older route wakes each request every 1.5 s, and then for the batch, the attestation and its turn.
- **The simulator makes statements only if `awaits_outcomes` is set.** It computes real pairings, and all its earlier seeds stay the same. `sim/tests/sim/statements.rs` plays forgers, withholders,
  restarts between the batch and the share, and 120 drawn storms. It checks that no share leaves before its batch is held beside the key.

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
- A stranger can make every validator build each epoch's tree. That is bounded, and is what a crowd does anyway.
