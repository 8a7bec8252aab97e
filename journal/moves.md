# A move is explicit, and any other copy is a lost disk

## The problem

[The first design](copies.md) let a copy count as intact once it was level with the anchor log, so that a move needed no command. Independent tests then restored a quorum in four ways
that passed for intact, with no warning:

| the restore | why it passed | what it cost |
|---|---|---|
| Old backups, beside a server that had the later batches | They fetched their way level with the log. | 9 of 9 receipts of the open epoch |
| Backups after which nothing was anchored | They were level already. | a second batch, and a receipt |
| `rsync --delete` in place, or any copy without times of birth | The stamp never changed, so it was never restored. | a second batch for an anchored epoch |
| Backups made of hard links | The backup's stamp was the original. | the same |

We had argued that no rule can tell a move from a restore, since the copies and the log hold the same bytes in both. That is true of the servers, and was the wrong question:
the operator knows, and in a move the original is still there to be asked.

## The design

**A copy is a lost disk.** When a start finds one, it adds to the write-ahead log the mark that damage already added. So the protocol no longer knows what a copy is, and its third state of a disk,
the log's second kind of news and `vouch --moved` are gone. The release before heeds that mark, so a validator may go back to it on a copy.

**A stamp is used up.** It names an empty *token* by its birth. Renewing it makes a second token, names that, and destroys the first. Both folders' stamps are renewed at every start and in every epoch.
A backup therefore names a token that no longer exists, wherever it is put. The data folder's stamp also names `journal.end`, which changes with every sync, so `rsync` and `tar` show even within an epoch.

**A move is a handshake.** The copy gives a ticket, the original compares it with what it holds and seals itself, and the copy takes its grant.

**The key folder is judged apart.** The guide restores it by copying a backup over it, and all operators may do that at once. If the data folder is its own, that loses no vote, so the validator goes on.
It is only no witness of a rescue until it has voted again.

## What we weighed

None of these was built, except where it says so.

| option | why not |
|---|---|
| One command that seals the original, which is then copied | The sealed folder can be copied again a month later, and that copy would be marked as moved too. Only a ticket from the copy makes the mark usable once. |
| At most f copies that fetched may count in a quorum | It closes the first row only, and adds a fourth state. |
| An operator's word that a copy is the latest, with no original | It is the restore again, with one more line to type. A rescue does the same safely, and keeps the receipts that the disks hold. |
| The time of change in place of the time of birth | `chown`, some container platforms and a backup of hard links all change it, and the next power cut would then need a rescue. We use it only where there are no times of birth. |
| A stamp that records its own birth, renewed by a rename | A backup of hard links keeps the old file alive. It cannot record its own time of change. And its temporary file would make running backups fail. |
| One line in the stamp, overwritten in place | We wrote this first. The tests of failing disks tore it, and a sound disk counted as lost. It now has a line for each token, and the line in use never changes. |
| Make the next token in advance, to save a step | We wrote this too. A backup of hard links shares that token and the stamp, and so was valid again after one renewal. |
| Without times of birth, the time of change alone | We wrote this too. On `ramfs` a hard link to the spent token changed in the very tick in which the next was made, and passed for it. The time of its last write tells them apart. |
| Renew with every sync | It would close the last gap, but triples the syncs before a receipt. |

## What it costs

- A copy that is not moved sits out four or five epochs, where it used to go on as soon as it heard the log. More than f such copies need a rescue.
- A move takes three commands. In return it needs no log, and completes a bare quorum at once, which the first design could not.
- Each validator makes four more syncs in each epoch, on no vote's path, and the log two.
- Without times of birth, a new owner or mode makes a folder a copy.

## What is left

Block snapshots, and backups from releases that wrote no stamps. [A narrow third case](bugs/disks/backup-written-back-within-an-epoch.md) has since been closed. The folders of those releases must open as sound,
and nothing in them tells one that was upgraded in place from one that was restored.
