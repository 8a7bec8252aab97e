# Void epochs (unfinished)

**Problem.** After an outage, stalled batches open epochs that have already ended. Whoever arrives in those milliseconds decides their projects.

## The design

- **An overdue vote.** One that arrives over 1 s after its cutoff is never packed in its own epoch (`Waiter::is_overdue`).
- **Attendance.** A validator has attended an epoch if it took votes for a quarter of it, counting only up to when it last heard a quorum. It writes that down, so a power cut voids nothing (`epoch/attendance.rs`).
- **Void epochs.** Unless f + 1 agreed digests' owners attended, the batch lists every claim as late and has no results. Liars can void an epoch only if an honest validator missed it too.
- **Slow agreements.** If they usually outlast `window` − ½ epochs, digests ask for an epoch 1.5 lags ahead, and 60 s at most (`validator/foresight.rs`).
- **The switch.** A digest says "missed" by a hint about validator 255, which the release before ignores. A validator whose upgrade can be taken back never says it, and signs no void batch.
  An agreed void epoch proves that an honest validator's upgrade is complete, so it then completes its own.

Two other switches were considered, and not built. A starting epoch in the header would break released readers. A new version in the council needs an amendment, so the bug would stay until operators signed one.

## State

- The protocol's and the node's existing unit tests, `eras` and `stalls` passed, before the last rebase.
- Of seeds 0 to 499, one fails: `--trace 290 --validators 6` breaks the new rule `ResultWithoutQuorum` in epoch 1, in a run with a rescue. The cause is unknown.
  Look first at `Attendance::restore_parcel`, which takes votes with no record of attendance for an earlier release's, and should probably not do so in a reopened epoch.
- Six tests in `lab/src/audit/tests/outages.rs` fail, because their made-up record has results for an epoch inside its outage. Make that epoch void in `honest_outage`, and expect the new kind in `carrying_on_is_caught…`.
- `sim/tests/sim/void_epochs.rs` compiles, and has not been run.

## What is left

- The failures above, all 16,000 seeds, and every test with real processes.
- Tests of the overdue vote, of the switch against the release before, and of 200 ms epochs with 2 of 7 down. Nothing is measured.
- `tests/checker` and `tests/outside/check.js` still call a void batch a wrong late mark, and lack the three new rules. By reading, so does the released audit, while released Rust readers give `late` and no consensus.
- A planted bug, the manual, the promises, the comment on `Fate::Late`, and the page `journal/void-epochs.md` that `attendance.rs` names.
