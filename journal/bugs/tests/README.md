# A test depended on chance

It assumed how a race would end, or how fast the machine was. See [running them side by side](../../parallel-tests.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A test of floods on the peer port depended on the machine's speed](flood-tests-depend-on-the-machine.md) | a review |
| [The test of hostile clients shared the machine that it measures](hostile-test-measures-its-neighbours.md) | a run of the tests |
| [The relay's tests waited for a batch that it rightly left out](relay-tests-outlive-the-catch-up.md) | CI, on a busy machine |
| [The check of a rescue timed the other tests' load](rescue-check-measures-its-neighbours.md) | a run of the tests |
| [A test asked for a submission's fate before its batch had reached the validators](test-asks-before-the-batch-has-spread.md) | a run of the tests |
| [A test of rescues failed now and then, because it assumed who had signed a batch](test-assumes-who-signed.md) | test runs on a busy machine |
| [A test blamed a command for what the anchor log wrote meanwhile](test-blames-a-command-for-the-logs-writes.md) | a run of the tests |
| [A test counted the ready validators too soon](test-counts-ready-validators-too-soon.md) | a run of the tests |
| [A Python test could count a request that had been sent before it began to count](test-hears-a-request-that-was-given-up.md) | a review |
| [A test's liar could withhold the batch before the gaps](test-liar-withholds-the-batch-before-the-gaps.md) | a run of the tests |
| [A test's liar could begin to withhold before the gaps that it was waiting for](test-liar-withholds-too-soon.md) | a run of the tests |
| [The test of a lost SIGTERM could fail by chance](test-of-a-lost-sigterm-fails-by-chance.md) | a run of the tests |
| [The tests on real processes starved each other](tests-starve-each-other.md) | a run of the tests |
| [Five tests could fail by chance](tests-that-failed-by-chance.md) | a review, and runs of the tests themselves |
| [The test of power cuts could leave its made-up append whole](torn-append-that-was-whole.md) | a run of the tests |
