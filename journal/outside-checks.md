# Earlier checks from outside

[The last whole check](../tests/outside/RESULTS.md) has a page of its own. These came before it, oldest first, with their failures and void runs.

## At the end of the second round

It ran on the release build of `fa58f836`, on one 32-core machine. Three small changes to the fleet's store and to Python's `close` came later, and no run here covers them.
Each run in the table was played once. All but `hostile.js` overlapped with others.

**Inside the fault model, no run lost a receipt, showed two batches for an epoch, or gave a wrong result. One broke D79.** Open bugs broke many more promises.

| run | seed | result |
|---|---|---|
| `vectors.js` | | 191 of 191 |
| `faults.js --waves` | 18801 | Passed. 117,432 receipts followed up, 2,835,877 entries recounted, and the slowest resumption took 3.9 s. It caught 65 of 65 planted lies |
| all scenes, with `--waves` | 18802 | 157 of 168. `room-thin-links` and `room` failed, and so did [the nine that must](../tests/outside/README.md#reading-a-result) |
| disk scenes, with `--waves` | 18803 | 14 of 14 |
| `hostile.js` at full size | 18805 | Passed: 10 attacks and 60 odd inputs. Every timely vote of its two honest clients counted, and the worst lag was 530 ms |
| the scripts of the reported bugs | | 108 of 112. Two show open bugs. Two could not judge this build, and adapted copies of both passed |
| `tests/known/run last-release-is-upgraded` | | Passed, from `30db6329` |
| `tidemark-sim` | 18800000..18820000 | 19,999 of 20,000 |

Three failures were not expected:

- **`room-thin-links` broke D79.** 79 receipts of one burst came up to 2,451 ms after their wait or cutoff, where 2,160 are allowed. All were honoured, and no refusal was over 190 ms late.
  The machine's load was up to 1.8 a core. To find the cause we played that seed again on an idle machine, where it passed with 1,921 ms. So load probably used up a thin margin. The failure stands.
- **`room` broke no promise,** but one of its five planted lies was not caught. `doctor.js` delayed a request of epoch 0.71, and waits are judged only from epoch 1. That is a mistake in the test.
- **Seed 18804898 resumed late after a rescue,** with 6 validators: receipts took 13.4 s, where 12 are allowed. Its trace matches [an open bug](bugs/rescues/receipts-late-after-a-rescue.md).

| scene that must fail | rival batches | receipts lost | void receipts |
|---|---|---|---|
| `zombies` | 11 | | 72 |
| `rescue-replaces-committee` | 5 | 1,445 | 20 |
| `rescue-sleeper-given-up`, `-restarted`, `-no-log` | 4; 4; 4 | 1,632; 1,617; 1,617 | |
| `refill`, and with `-no-spares` | 3; 4 | 1,101; 1,610 | |
| `refill-bare`, and with `-no-spares` | 4; 3 | 1,628; 1,099 | |

## With void epochs and redeeming

It ran on the dev build of `81dae645`, which has void epochs, held batches, settled reads and redeeming. Other work kept the machine at up to 14 runnable threads a core.

| run | seed | result |
|---|---|---|
| `faults.js --waves` | 4902 | **No verdict.** It was begun twice. A mistake in `relay.js` ended the first run in epoch 9, and the second was stopped after epoch 11, to free the machine |
| `rescue`, `orphan` and `observer-has-entries` scenes, with `--waves` | 4901 | 18 of 22. The other four [must fail](../tests/outside/README.md#reading-a-result) |
| the new `rescue-held` and `rescue-held-handover`, with `--waves` | 1 | Passed |
| the new `rescue-redeems`, with `--waves` | 1 | 110 receipts missed their deadline, as they must there. All those votes were then listed, once. The returning disk had them all, so none depended on being posted |
| `outage` scenes, with `--waves` | 4901 | 5 passed, **2 failed**, and `outage-cut-liar` and `outage-handover` did not finish |
| the scripts of the reported losses and wrong answers | | 15 of 15 |

The two failures were these:

- **`outage-kill-all` broke B22.** Epoch 3 was final at every validator 0.4 s after its cutoff, but the log anchored it 7 s later.
- **`outage-kill-liar` broke D9.** A validator logged the loss of its quorum after 1.5 s, but 18 refusals took up to 4 s.

Both delays ended in the same second, while two large meshes ran beside them and the checker itself ran up to 2.4 s late. So we suspect a stall of the disk.

At `d05a93ad` both scenes passed with that seed, as did the two that had not finished, at up to 5 runnable threads a core. An attempt before that is void, since other work filled the disk.
A pass does not explain a failure, so we also hung the disks of two validators while the other two were dead. That gives the same symptom as D9's: such a validator is silent until its sync returns,
as [the reference](../docs/reference.md#fixed-limits) allows for 7.5 s. The log likewise anchors nothing while its disk hangs. So one stall would explain both, but we have no record that there was one.

`faults.js --waves --seed 4902` at 25 validators halted for 198 s at `d05a93ad`, through [a fault of the checker's relays](paths.md#a-halt-that-was-the-checkers-own). With those mended, the same program passed,
and 68 of 68 lies were caught. Three attempts in between are void: one filled the disk, in one a relay died, and one was starved.

The new `torn-logs` passed with seeds 5001 and 5002. In each it killed validators nine times under load, tore their last writes, and recounted about 900,000 entries.

Three of the scenes that must fail also showed *wrong_fate*, which was a mistake in the checker: a vote was called `redeemable` before the batch that listed it. `rescue-replaces-committee` served replaced batches for up to 4.9 s after its rescue, where 3 are allowed.
Nobody followed that up, since the scene had to fail anyway. Each such scene now has a list of the kinds that it may show, and *replaced_served* is on none. It did not come again in one run of each.
That scene keeps the replaced committee from the log, so it can learn of the rescue only from the rescued mesh's first batch, and how soon that comes depends on the operators. It is [the limit of such a committee](bugs/rescues/replaced-committee-gives-void-receipts.md).

## With statements, gateways and one queue

These ran on dev builds, all with `--waves` but `hostile.js`, while other work kept the machine at 2 to 9 runnable threads a core.

| build | run | seed | result |
|---|---|---|---|
| the first with gateways | 26 scenes, with `--gateways` | 5101, 5102 | 24 passed. `rescue-redeems` must fail. **`agreed` broke D91** |
| | `hostile.js --small --gateways` | 5103 | Passed |
| the first with statements | 22 scenes | 5202 | 21 passed. `rescue-replaces-committee` must fail, and also gave statements of the batches that it replaced |
| | `faults.js --small` | 5201 | Passed, and caught 70 of 70 lies |
| with one queue, slots and the client's rule | 24 scenes | 5302 | 20 passed, `agreed` and `torn-logs` among them. **Four `room` scenes broke D79** |
| | `faults.js --small`, `hostile.js --small` | 5301, 5303 | Passed |

- **D91** had nothing to do with gateways. While the newest batch could not be settled, `tidemark agreed` confirmed the hash of the one before. That is fixed.
- **D79** broke while the checker itself ran up to 1.4 s late. To find the cause we played those four again, with the checker on time. Three passed.
  In `room-thin-links` one receipt came after 2,245 ms. That scene had failed in the same way before, and the failure stands.

## Before the crowd's cures

These ran on the release build of "Record the second trial in the field, and what it did not repeat", while other work kept the machine at up to 5 runnable threads a core.

| run | seed | result |
|---|---|---|
| `faults.js --waves --gateways`, with 25 validators | 6001 | **Failed** with two *ready_too_soon*, which were the checker's mistake. All 119,758 receipts were honoured, 3,308,279 entries were recounted, and 70 of 70 lies were caught |
| 178 scenes, with `--waves` | 6002 | 167 passed, and nine must fail. **`far-behind` broke B24 and B26.** `room` missed a lie, through the doctor's old mistake |
| 14 disk scenes, with `--waves` | 6005 | 12 passed. **Both `disk-full-all-*` halted** in their set-up |
| `release` from `20459948`, `typescript` and `chain` | 6007 | Passed |
| `hostile.js --small --gateways` | 6006 | Passed |
| five `room` scenes and two of restarts, with gateways that are killed | 6008 | Six passed. **`room-thin-links` broke D79** |
| `tidemark-sim` | 60000000..60000400 | 400 of 400 |

- **`far-behind` found a wrong answer.** A validator that was 110 epochs behind said `not_final` at `/v1/statement`, of a batch that had been anchored 2.8 s before. It took any epoch over 32 ahead of its own for the future.
  "Deny a statement's batch only when confirmed to be up to date" fixed that.
- **The two *ready_too_soon*** each came from a request that left 43 or 66 ms after we had begun to kill that validator. Its gateway rightly said `recovering`. With [the mended check](changed-tests.md), the same record passes.
- **`disk-full-all-*`** copy every folder to small disks before they begin. The mesh now takes that for a restore, and waits for its operator's word. With that word and the same seed, both passed.
- **`room-thin-links`** gave two late votes their receipts after 2,347 and 2,469 ms, where 2,160 are allowed. One rode in a parcel of 373, behind one of 697, on links of 20 kB a second. So the delay is in the flight, as [its page](bugs/load/thin-links-delay-receipts.md) guessed.
- **`zombies` now passes.** It restores copies of files, and a validator now knows those for copies.

The new scenes of gateways, summaries, repeats, racing followers and absent newcomers were first played on that build too, and two needed mending. `summary` started its fleet at a validator that published no directory.
In `gateway-lying` the fleet never asked the one liar, so the liar is now another in each epoch.

## With the first of those cures

These ran on dev builds, with `--waves`.

| build | run | seed | result |
|---|---|---|---|
| "Make --wait wait for what it promises, and refuse a hopeless vote before holding it" | 191 scenes | 6101 | 170 passed, and nine must fail. **Twelve are void** |
| | 74 scenes, with gateways that are killed | 6102 | 71 passed. **Three are void** |
| "Count the rule's lines" | 28 scenes, with those twelve among them | 6101 | All passed |

The void runs were three of `room` and twelve of `outage`. They broke B22, D9, D79 or D106, and each of those is about time. None lost a receipt or gave a wrong answer.
Other work had used up the machine's memory, so that the kernel was killing processes. Every violation that the reports date fell within those 41 s, and in each run the checker's own timer ran 4 to 18 s late.
