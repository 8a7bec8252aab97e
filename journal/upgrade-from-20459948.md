# The upgrade from `20459948`

This release changes the peers' format, the write-ahead log, the key folder and the anchor log's folder. The tests of upgrades switch between two copies of one program,
so none showed that the released program's files and clients survive. [`released-network-is-upgraded.py`](../tests/known/released-network-is-upgraded.py) does, on real processes.
It has since moved on to the next upgrade, and its head says what it needs. Someone who had written none of the release wrote it, from the changelog's steps.

## The method

Epochs take 3 s. Every server has a program of its own, which is replaced under it as a package would. All serve TLS too.

1. **A history, on the old release:** a registry amendment, a handover with a new coin, an observer, and the contract on `anvil` with its relay. One fleet is killed with votes pending, and left so.
2. **Old clients, to the end:** `load` at 2,000 submissions a second, a fleet, `submit --wait --out`, and Python and TypeScript clients that vote, await fates and follow the batches, with and without TLS.
3. **The steps:** each key folder is copied as if to another disk, and the log is upgraded.
4. **An upgrade that goes back.** A bare quorum switches, makes two batches, and loses a member. So the old program must honour receipts that the new one gave.
5. **The upgrade.** One validator restarts before it. *f* are killed within 1.2 s of the switch, and *f* more before it completes.
6. **Afterwards** every server is killed at once, which makes a void epoch. One validator loses its disk, and has its key folder restored from a backup made after the upgrade. The relay and both fleets move to the new release.
7. **Reading:** the command, Python and TypeScript, of both releases, directly and through gateways, with and without TLS. Each of the 24 votes, and reads every batch, and fates from before and after the switch.

Each line that a client printed is then checked against the batches' entries, which every validator and the observer must serve alike. The new `audit` checks the old `load`'s record.

## Results

Each run takes about three minutes. The load sent 280,908 submissions in each, on a busy machine of 32 cores.

| new program | validators | the log was upgraded | the load's receipts | other clients' receipts | their fates | their batches and results | wrong or lost |
|---|---|---|---|---|---|---|---|
| `6f7d9d97` | 7 | first | 280,523 | 4,423 | 5,517 | 2,669 | 0 |
| `13ffe9f9` | 25 | first | 280,877 | 5,495 | 7,052 | 3,576 | 0 |
| `fd80bab3` | 7 | last | 278,883 | 4,531 | 5,829 | 2,853 | 0 |
| `3da8b220`, the final code | 7 | first | 280,479 | 4,454 | 5,719 | 2,863 | 0 |

The first two also had the small fixes that these trials led to. A receipt that a store gave again is counted again.

No receipt was lost, no client was told anything wrong, and the contract that the old release deployed took every batch from both relays.
Each fleet's store gave every old receipt again, and ended every pending vote.

- **The switch is cheap,** although *f* are killed in it. That epoch's receipts had a p99 of 1.6 to 2.2 s, and about as many votes were on time as in any other.
- **Going back is dear.** The votes of 1 to 2.4 epochs were not on time, and in one run about 1,500 around it got no receipt. That mesh had *f* + 1 validators out, and no quorum in either format until the turns met.
- The old clients' only errors were votes without a receipt: unavailable, or by then too late. None failed to read.

## What it found

| found | then |
|---|---|
| Against old servers, a new `agreed` exits with 3 whenever the newest batch has a hash for the project. So does `batch` of that epoch. | It follows from being one batch behind. The changelog should say so. |
| The changelog named the log before the validators, and the guide after. Neither placed relays, and the changelog left out observers. | Both orders work. The guide now says so. |
| `audit --other-traffic` called the votes of keys from an amendment a broken promise. It excused only the genesis's keys, in the old release too. | Fixed. |

Two alarms were the script's own. It compared whole replies for a batch, whose signers differ from server to server. And it had not told the audit of the outage, so the void epoch seemed to have no cause.

Not tried: the Debian package under systemd, a real cut of power in the switch, a network that has had a rescue, `keep_epochs`, gateways that prove their validator's key, and liars.
