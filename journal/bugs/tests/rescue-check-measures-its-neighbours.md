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

**What we did not change.** The wait is an epoch, and 3 s at least. A shorter one would risk the receipts that only a slow disk has kept.
Holding requests until the lane opens, in place of `busy`, would save the last step alone. That is one more rule at the desk, and with 12 s epochs it gains nothing.

**Fix.** `tests/run` runs this check after the parts that start meshes of 25. Its scenario, load, seed and limits are the same.

**Cost.** The whole run takes about two minutes longer.

**Test.** `receipted_within_two_epochs`, in `tests/checker/liveness.py`.
