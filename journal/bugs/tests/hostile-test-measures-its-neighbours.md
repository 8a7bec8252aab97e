# The test of hostile clients shared the machine that it measures

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** On a machine whose host withheld up to two thirds of its processor time, honest clients' median wait was 525 to 859 ms under four of ten attacks, where
500 is allowed. The worst was under oversized requests, which cost a validator next to nothing. Every submission got its receipt.

**Cause.** Most likely starvation. The test assumes that its validators have the machine to themselves, but it ran beside eleven others, two of which start 25 validators.
We did not separate their share from the host's. It had also failed twice on a machine that was busy with other work, and then newcomers were refused.

**The product has a part in those refusals.** We later ran the test 17 times on a busy machine, and it failed 6 times. In five, newcomers got no receipt under dense forgeries.
We read the refusals of two of those runs, and they came not from the common fund but from the waiting room. That is [an open bug](../load/forgeries-pass-for-a-queue.md), with its own expected failure.
In two runs, side by side, the median wait passed 500 ms. Under the same attack it was 80 to 145 ms in the next four, so that follows the machine.

**Fix.** `tests/run` runs it after the other Rust tests of real processes have ended. Its attacks, load, seed and limits are the same.

**Cost.** The whole run takes about a minute longer.

**Test.** `hostile_clients_get_clear_errors_and_cost_honest_ones_little`, in `crates/tidemark/tests/scenarios/hostile/mod.rs`.
