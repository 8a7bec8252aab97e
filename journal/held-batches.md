# Whoever knows of a batch holds it

## The problem

The anchor log was down for a few epochs, a key was revoked, and then every validator lost its data folder. The key folders remembered only *that* later batches had been final.
So the operators had to give those up. The rescued mesh made second batches for their epochs, and the revoked key got receipts again.

The same cause had three more effects. A bundle was dropped because the rescue had undone one of its projects. A committee whose handover was undone went on giving void receipts.
And an anchored batch's entries had to be guessed from its parcels, which failed beyond a few guesses.

We had argued that [a rescue is a choice](what-cannot-be-known.md#a-rescue-is-a-choice), and that nothing could be done. That is true only of what no signer has.
A validator that can record "batch 40 was final" can as well record batch 40.

## The design

- **The key folder keeps each unanchored batch:** its header, its results, and the amendments that it names. That is all that the log needs. It is synced beside the archive, and the batch is shown only after both.
- **A batch is signed only by holders of the one before.** The quorum that signed K + 1 and the quorum of a rescue have an honest validator in common, so the rescue has K.
  A signature also waits for the amendment that K names.
- **A signer anchors from both folders, and never replaces a copy.** `Rescuer` decides that, for the command, the scripted tests and the simulator alike.
- **A new committee gives no receipt** until its handover is anchored or has a successor. The old committee makes that successor, so no log is needed.
- **Amending commands wait** for the same.
- **A recipe replaces the guesses.** It names the last parcel that a batch took from each lane, and any claims that it redeemed. It is synced before that batch is signed. So whoever signed a batch has its recipe, even if it never saw it final.
  If every recipe is lost, it tries all the parcels that survive, and then drops a few strays. We had deleted that too, [which was a mistake](bugs/rescues/entries-need-a-recipe.md).

A run of gaps is signed in one message, so a signature on one gap does not show that its signer holds the gap before. A last run of gaps can thus be replaced as a whole. It has no results or amendments.

## What we weighed

None of these was built, except where it says so.

| option | why not |
|---|---|
| Keep whole batches in the key folder | Entries take 4 GB a day at the rated load, and the log does not need them. |
| Put the copy in each `final-before-N` file | Those must stay empty, so that none can be half written. A day without the log would also leave 7,200 of them that cannot be swept. |
| No bound | We built this first, in "Keep unanchored batches in the key folder". With 2,000 projects it grew by 650 MB a day. A long outage of the log would fill every key folder at about the same time, and stop the mesh. |
| Stop making batches once the file is full | We held that a log that is down must not pause the mesh. That was a wrong guess: see [the bound](#the-bound). |
| Once it is full, keep the newest batches | The log takes batches only in order, so it could take none of them. |
| Write the tips when the batch is final | We built this first too. But a batch can be final, and anchored, at one validator alone. The others had signed it, and still had to guess. |
| Write the recipe when signing | That puts a seventh sync between the cutoff and the batch. The batch is computed from a guess two syncs earlier, so its recipe goes with that step. |
| Leave recipes with the anchor log | It needs a route, a store and a limit for each signer. The signers' files reach `rescue submit` anyway, and by then all the parcels are at the log. |
| No receipt until the handover is anchored | [Built earlier](bugs/rescues/replaced-committee-gives-void-receipts.md). A log that is down then stops receipts. |
| Revive an amendment that a signer holds without its batch | [Built earlier](bugs/rescues/rescue-undoes-amendments.md). A liar could revive amendments that had lapsed. |

## The bound

Some bound is needed, since batches go on and disks end. At first the file took at most 1 GiB, and a validator with no room warned and went on.
Its signatures then vouched for batches that it did not hold, [which lost settled ones](bugs/rescues/full-key-folder-settles-batches.md). We weighed these cures, and built only the last.

| option | what speaks against it |
|---|---|
| A flag in the header, by which the next batch does not settle this one | The mesh would go on with results that no reader may use, and with receipts that a rescue may lose. Every client must learn the flag, and an older one would be misled. |
| The shell drops the signatures that it should not send | The validator's own signature still counts in the batch that it gathers, so one signer of a quorum may hold nothing. With f liars that is one too many. |
| The write waits for room, like a slow disk | The status and every question to the driver would hang with it, so nobody could be told why. |
| Skip batches, and tell the protocol to stop signing | Steps that are already on their way to the disk may have signed. The shell would need the protocol's answer before it could skip any. |
| **Skip none, and tell the protocol to stop signing and fetching** | A validator with no room falls behind, and over f of them pause the mesh. |

The last has no race, because the bound is soft: the protocol is told when the file takes as much as it leaves free, and the other half of the disk takes whatever is on its way.
A start is the one time when the last batch may be lacking, and the protocol is told that before its first step. With the fixed bound gone, operators can buy time with a larger disk.

Batches that were skipped and fetched later are copied too, although no signature of ours vouches for them: those who signed their successors hold them.
A disk that has not heard the log cannot tell which are anchored. So it copies the newest first, 64 a second, and only up to half of the room, so that they never pause it.

The file is only appended to. Every 100 epochs it is replaced by one without the anchored batches, but only if more goes than must be copied, and under 64 MiB stays. So nothing is written twice while the log is down.
A full file is replaced as soon as anything can go, and that much stays.

## What it costs

| | |
|---|---|
| Bytes for each batch | 45 for each result, about 1.5 KB for the header of 25 validators, and 0.8 KB for the recipe. That is 92 KB with 2,000 projects. These are computed from the formats. |
| Syncs | Two more each epoch, in the key folder. Each runs beside one of the data folder's, so no more lie in a row. If the favourite's pick loses, the second recipe may add one. A key folder on a slower disk than the data now sets the pace of those two. |
| Amending while the log is down | The command returns one epoch later. |
| A new committee | Nothing, unless the old one fails just after the handover while the log is down. The new one then gives no receipts, where it could have made no batch anyway. |
| After the loss of the log's disk and every data folder | The key folders' copies have no predecessors, so operators must move those files aside before they can sign. |

We have not measured the lag on real disks before and after.

## Tests

| where | what |
|---|---|
| `crates/protocol/tests/eras/holding.rs` | a disk out of reach, revocations, the refusals, and the handover rule |
| `crates/protocol/tests/eras/salvage.rs` | a recipe among many stray parcels |
| `crates/sim/src/world/holding.rs` | in every run, each signature leaves after its recipe and the batch before it are synced |
| `crates/sim/tests/sim/syncs.rs` | the same where a slow disk splits a step, and that no more syncs lie in a row |
| `crates/sim/src/world/rescue.rs` | in half of the drawn rescues the signers have their copies, and then none may be refused or replace a batch that has a successor |
| `crates/node/src/holding/tests.rs`, `fuzz/src/bin/held.rs` | the file: its bound, sweeps, damage and backups |
| `crates/tidemark/tests/disks/held.rs`, `last_entries.rs` | real processes |
