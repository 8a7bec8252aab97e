# The coin's key: a ceremony of files, with everyone present

This is the ceremony by hand. [A later one](ceremony-by-proposal.md) runs by itself, and tolerates absence.

## The problem

Whoever deals the coin's key knows every coin in advance, and could stall agreement for ever. So
operators must make it together. They have no network between them yet, only mail, and they take
their steps days apart. The devnet and the benchmark should run the same code, in seconds.

## Options

`commonware-cryptography` has two ceremonies with no dealer.

- **Golden** needs one file from each operator, and anyone can check it. It is marked alpha, rests on
  a 2025 paper and its own proof system, and its documentation calls it the costlier of the two. We
  did not build or time it.
- **Joint-Feldman** needs three files from each, and private shares, which the library leaves to us
  to encrypt. It tolerates absent players by publishing their shares, which is safe only if the
  network is timely.

We chose Joint-Feldman, and removed its weakness by not tolerating absence. A network is founded once
and can wait, so a step fails and names who is missing, and no share is ever published. Anyone can
then hold up the founding, but only by name, and the rest can start again without them.

The library keeps a dealer's state in memory between steps. Rather than save it, we derive each
operator's polynomial and sealing key from one secret and the set of cards, so a step is a pure
function of that secret and the public files.

**A wrong guess.** At first that secret was the validator's lasting key: there was no second secret to
lose, and a lost share could be computed again. But then deleting a share ends nothing, and whoever
later holds a quorum of keys has the coin of every era. Now `ceremony card` makes 32 random bytes.

That secret could be erased with its share, when the era ends, or as soon as the share is written. We
chose the second. The validator then has one file to erase, and need not know which ceremony made which
coin. Keeping both would not have made a loss rarer, since they lie in one folder. The share gets its
name only after the secret is gone, so no crash leaves a validator with both. The price is that a
share must be backed up.

## Ending an era in the key folder

Erasing a share does not end an era whose coin lives on, as after a change of limits, and must wait
for the anchor log, since a rescue may go back to that coin. So the validator first records the
number of the oldest era that is not over.

| where and how | why not |
|---|---|
| in the data folder | its loss is the fault that we are curing |
| inside the key's file | rewriting the one file that cannot be replaced, and a restored backup lowers it |
| a number in a file beside the key | it needs a checksum and a rename, and a restored backup lowers it too |
| **an empty file with the number in its name** | chosen. The highest counts, so copying a backup over the folder lowers nothing |

A failure to write it does not stop the validator, unlike a failure in the data folder. A wrong unit
file would meet every validator at the same handover, and halt the mesh to prevent a fault that
still needs a lost disk.

Signing a rescue writes the record too. It refuses without the share of the era where the anchor log
ends: if the log had lost batches, the rescue would renew a coin that everyone has erased, for good.

## Cost

All operators' steps in one process, as `tidemark layout` runs them. One run each of the development
build, on a 32-core machine that was busy, so only the CPU time means much:

| validators | CPU | wall |
|---|---|---|
| 25 | 3.2 s | 1.3 s |
| 100 | 96 s | 14 s |
