# A test depended on chance

It assumed how a race would end, or how fast the machine was. See [running them side by side](../../parallel-tests.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A test of floods on the peer port depended on the machine's speed](flood-tests-depend-on-the-machine.md) | a review |
| [The scene `followers` sometimes flagged a cut that the promise allows](followers-race-for-the-last-places.md) | a tester on real processes |
| [The test of hostile clients shared the machine that it measures](hostile-test-measures-its-neighbours.md) | a run of the tests |
| [The relay's tests waited for a batch that it rightly left out](relay-tests-outlive-the-catch-up.md) | CI, on a busy machine |
| [The check of a rescue timed the other tests' load](rescue-check-measures-its-neighbours.md) | a run of the tests |
| [A test of a wrong genesis could ask a server that had no batch yet](test-asks-a-server-with-no-batch.md) | test runs on a busy machine, in which the test's own process was paused at random |
| [A test asked a validator for its handovers after stopping all its peers](test-asks-a-validator-that-is-alone.md) | test runs in which the test's own process was paused at random, for up to a second |
| [A test asked for a submission's fate before its batch had reached the validators](test-asks-before-the-batch-has-spread.md) | a run of the tests |
| [A test of rescues failed now and then, because it assumed who had signed a batch](test-assumes-who-signed.md) | test runs on a busy machine |
| [A test blamed a command for what the anchor log wrote meanwhile](test-blames-a-command-for-the-logs-writes.md) | a run of the tests |
| [A test counted the ready validators too soon](test-counts-ready-validators-too-soon.md) | a run of the tests |
| [A test of a bad sector could damage the anchor log's only batch](test-damages-the-only-batch.md) | twenty runs of the test |
| [A Python test could count a request that had been sent before it began to count](test-hears-a-request-that-was-given-up.md) | a review |
| [A test of rescues had to stop a quorum before it voted](test-lets-restored-validators-vote.md) | test runs in which each server was paused at random, for up to half a second |
| [A test's liar could withhold the batch before the gaps](test-liar-withholds-the-batch-before-the-gaps.md) | a run of the tests |
| [A test's liar could begin to withhold before the gaps that it was waiting for](test-liar-withholds-too-soon.md) | a run of the tests |
| [The test of a lost SIGTERM could fail by chance](test-of-a-lost-sigterm-fails-by-chance.md) | a run of the tests |
| [A test of rescues passed only if its set-up ended within two epochs](test-passes-only-in-the-first-epochs.md) | test runs in which the test's own process was paused at random, for up to a second |
| [A test of rescues raced a validator that was refilling the anchor log](test-races-a-validator-that-refills-the-log.md) | CI |
| [Three tests of rescues assumed that the surviving disk had the last batch](tests-assume-who-was-furthest.md) | test runs in which the test's own process was paused at random, for up to a second |
| [Two tests read a validator's state once, and could find it `behind` for a moment](tests-read-a-passing-state.md) | test runs in which each server was paused at random, for up to half a second |
| [The tests on real processes starved each other](tests-starve-each-other.md) | a run of the tests |
| [Five tests could fail by chance](tests-that-failed-by-chance.md) | a review, and runs of the tests themselves |
| [The test of power cuts could leave its made-up append whole](torn-append-that-was-whole.md) | a run of the tests |
| [The simulator blamed a validator for recovering from a real loss](watch-misses-a-late-recovery.md) | the simulator |
| [A statement was served for a moment after it was too old](statement-outlives-its-epochs.md) | CI |
