# What cannot be known after more than f faults

## The problem

Several open bugs lose data or give a wrong answer once more than f disks are lost, more than f machines are restored, or a quorum's keys have leaked.
We used to say that they have no cure. That was too simple. Some follow from a choice, and parts of others were plain bugs.

## The argument

A validator, a log, a reader or a contract acts on its **view**: its disk, its clock and what it has received. Take two runs that give it the same view.
It does the same in both, or if it tosses coins, with the same odds. Say that in the first run a promise makes it act within some time, and that in the second
the same act is wrong. Then every program breaks that promise, or is wrong in the second run. Another format, key or record does not help, since the two runs can be built for that program too.

We use only these requirements, which are the problem's own and none of our choosing:

1. Once a quorum is back in touch, epochs resume within two. Nothing else, such as a log that is down, excuses a pause.
2. Each batch that a quorum has signed is anchored. A submission is saved once its submitter holds a quorum's receipt.
3. An epoch has one batch, and batches come in order.
4. All that can be checked from outside, while servers crash, pause or are cut off.

Nothing requires rescues, changes of committee or a contract. An argument that involves one holds for **every program that has that feature**, however it is built.
A program without them has none of those bugs. It stops for good once more than f disks are lost, and can never replace a validator.

The argument covers only what is out of reach. Wherever the view did show the difference, we had a bug:
[a server that proved an earlier rescue](bugs/rescues/rescue-repeated-beside-its-proof.md), [a flag that was left in place, an unchecked link](bugs/rescues/log-anchors-another-history.md),
and [signers who had only fetched what they vouched for](bugs/rescues/started-disks-witness-a-rescue.md).

## Restored machines

A backup of files does not look like a power cut, since its files are newly born. We once overlooked that, and now [a copy counts as a lost disk](moves.md).
The snapshots below are those of whole volumes, which keep even that.

| | the run in which it must act | the run that looks the same |
|---|---|---|
| A restored quorum makes second batches and void receipts. | All lose power at noon. A quorum is back at one, with the log still down, and must resume. | The mesh went on. At one that quorum is put back to its snapshots of noon, and cut off from the rest. |
| [Snapshots revive an era that is over.](bugs/disks/snapshots-revive-an-era.md) | The same. | The same, and the mesh has changed its committee meanwhile. |
| One rescue happens twice. | The mesh has been stopped since noon, and is rescued at one. | It was rescued earlier. At one the log and a quorum are put back to noon, and cut off from the rest. |
| [Retired keys fill a log that has heard of no handover.](bugs/handovers/retired-keys-answer-the-roll-call.md) | The log has been cut off since the genesis. The founders, still in office, now reach it, and it must anchor their batches. | They have retired meanwhile. A thief sends the same bytes, and the present committee's are delayed. |

**The true condition** for the first two is a quorum of one committee, each of whom is restored with its key folder, or has been down since, or lies. Of 25, that can be
8 who slept, 8 liars and **one** restored machine. It is still f + 1 faults of that committee, but after a handover the liars may have left, and only one is the present committee's.

The third holds for any program that would allow the first rescue. The fourth needs no lost disk, so it holds whether or not a log can be refilled.
Asking a person does not change the view, unless that person knows more. One who does can already say so, with `--handovers`.

## A rescue is a choice

In one run a disk has burned. In the other it is cut off, and holds the only copy of a final batch. The signers' views are the same. If they ever go on, their batch for that
epoch is a second one. Skipping the epoch breaks the order, and its receipts too if the disk has burned. **Waiting keeps every promise,** since those let a mesh with no quorum pause.
But it may last for ever. So the mesh waits, and only its operators can choose otherwise.

We once applied this to every unanchored batch, which went too far. The signers had seen most of those, and now [they keep them](held-batches.md). The argument covers a last batch that no honest signer held,
and batches whose copies in the key folders are lost too, which only `--give-up-before` replaces. Two things follow from that last resort:

- **Amendments go with their batches.** If no copy is left, a run in which a key was revoked looks like one in which it was not, and must be served. So the key works again, and a number can pass to another.
- **A lost batch stays valid for the contract.** We once attested a second batch for its epoch, which the contract had to refuse. The argument forces the loss, and not that: such epochs are now [given up](given-up-epochs.md), and get no other results.

## Readers

We once argued that a reader must believe a quorum's signatures, or nothing could be checked during a partition. That was wrong: it can [wait for proof that the batch is settled](readers-and-rescues.md),
which any one server can pass on. These cases are left.

| | the run in which it must believe | the run that looks the same |
|---|---|---|
| The last resort has replaced a settled batch. | There was no rescue. One honest validator answers, with the batch and its successor. | There was one. A liar sends the same bytes, and those who know better are delayed. |
| Retired keys forge their own era, for a reader who has heard of no handover. | That committee is still in office. | It has retired, and whoever knows that is delayed. |

A log that shows a rescue which was called off looks like one that has just taken it, before any validator has heard. So a reader may not accept those batches. It says "cannot tell", and calls them
`REPLACED` only once [a batch proves the rescue](bugs/rescues/log-hides-a-rescue.md). That holds only for a reader who hears at most f of the rescue's signers. If more of them have gone on without it, the two runs differ.

Retired keys can also pause a validator while the log is down. It sees what it would if a real rescue had undone its handover, and then [its receipts would be void](bugs/rescues/replaced-committee-ignores-the-old-one.md).

To the contract, retired shares look like a committee in office until their handover is posted, and afterwards like a relay that is late. It could refuse every epoch that is unposted at the
handover, but then whoever posts the handover first could keep real batches out for good. Deployed contracts cannot change in any case.

**Keys for each era, erased at its end,** would not change these runs, in which a quorum has kept its keys or restored them. They would make such a leak less likely. We have not built them:
shares are erased already, and leavers are told to destroy their keys.

## What we tried

These parts are not covered by the argument. We built a fix for each, and kept none:

- [Asking the log before every answer](bugs/rescues/liar-passes-off-a-replaced-batch.md).
- [Saying "cannot tell" until the rescued mesh has made a batch](bugs/rescues/log-hides-a-rescue.md).

## Tests

These are expected to fail.

| where | what |
|---|---|
| `crates/protocol/tests/eras/holding.rs` | a last batch that no signer held; a revocation with no copy |
| `crates/protocol/tests/eras/unknowable.rs` | restored machines; a second rescue; a forged batch |
| `crates/client/tests/hostile/unknowable.rs` | a liar who passes off a settled batch |
| `contracts/test/posting.test.js` | retired shares |
| `nor_does_it_together_with_an_old_data_folder` | a revived era |
| `retired_keys_that_answer_an_empty_logs_roll_call_first_plant_nothing` | an emptied log |
