# The check of a rescue timed the other tests' load

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** `tests/checker/run --rescue` failed in one of three whole runs, at `abf08ab2`, and always on a machine with other work.
A claim waited 4.07 s for its receipt, where two epochs are 4 s.

**Cause.** The check counts from one epoch after it launches the signers, so they have 6 s. In the run that failed, the load average was over 120 on 32 cores.

| step | then | with a higher priority, and its disks in memory |
|---|---|---|
| each signer starts, learns of the rescue, starts afresh and links up | 1.8 s | 1.1 s |
| they wait for the frozen validator to report what its disk kept, and agree | 3.1 s | 3.0 s |
| they make the other reopened batches, and the gaps | 0.4 s | 0.03 s |
| the checker's client gives up on the frozen validator, and asks the next | 0.8 s | 0.7 s |

Only the first and third steps grow with the load. Under more of it, the first took 5 s. With the priority alone the longest wait was 3.40 s, and with both it was 2.83 s.

**Wrong guesses.** We suspected the desk's new deadline, since the refusals were `busy`. But those come from the rule that a reopened epoch takes nothing new,
which `30db6329` has too.

**A first try** only moved the check, to after the parts that start meshes of 25 (`cd5002f0`). That left the system with no more slack.

**Fix.** The wait was an epoch, and 3 s at least, whoever was missing. But a validator that is recovering cannot report before the mesh makes batches, and one that is
still silent must link up and finish its start first. So the 3 s now hold only while a validator in touch has yet to report, or a parcel or an old batch is missing.
Otherwise the least is 2 s. We ran the unchanged check four times with each program, side by side, at load averages from 83 to 311.

| longest wait, of 4 s allowed | before | after |
|---|---|---|
| for the first receipt | 2.18 to 2.47 s | 1.15 to 1.53 s |
| for any receipt | 2.48 to 3.19 s | 2.12 to 2.61 s |

**What we did not change.** An absent validator still has a whole epoch, since less would risk the receipts that only its disk has kept. Counting that from each validator's own start
would leave it nothing, if the others had been waiting for a quorum. Holding requests until the lane opens, in place of `busy`, would save the last step alone.
That is one more rule at the desk, and with 12 s epochs it gains nothing.

**Cost.** With epochs under 3 s, a validator that did not sign must be heard within the epoch, or 2 s. Before, it had 3 s in which to finish its start. Longer epochs are as they were.

**Test.** `crates/protocol/tests/eras/absentees.rs`, and `receipted_within_two_epochs` in `tests/checker/liveness.py`.

## On a starved machine again

We moved the check back beside the meshes, in "Time a rescue beside the other meshes again", after it had passed once at a load average of 140 to 210. One pass was too little evidence.
Twelve more runs followed, four at a time, at load averages of 135 to 200 and with a lower priority than sixteen other meshes. **Ten of the twelve failed.**

| wait, of 4 s allowed | best | worst | runs over the limit |
|---|---|---|---|
| for the first receipt | 1.22 s | 5.09 s | 4 |
| for a batch | 2.04 s | 4.94 s | 3 |
| for any receipt | 2.39 s | the client gave up after 4 s | 10 |

No run lost a receipt or gave a wrong answer. Epochs are 2 s here, so the wait for absent disks takes half of the allowance, and two starts must fit in the rest.
With 12 s epochs the same starts would have 12 s. We did not make them quicker, so the move is taken back, and the check still waits for the meshes.

Six further runs, at the same load averages but with the same priority as those meshes, all passed. Their longest wait for a receipt was 1.44 to 2.27 s. So the failures come from a lack of processor time.
