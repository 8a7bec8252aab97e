# By default, every vote on an Ethereum block was late

**Status:** fixed for new networks.  **Found by:** an independent trial of the product, on real processes.

**How it showed.** Ethereum's blocks fall 11 s into an epoch that starts on a whole minute. A network that was founded without `--compute-time` counted no vote on them.

**Cause.** That flag's default was no time at all, and the time can never change.

**Fix.** `ceremony propose` and `ceremony finish` demand it. Any other default would be as wrong for somebody, for ever: 45 s would delay every result of a network that votes on no chain.

**What is left.** A network that has been founded with no time keeps that. [Time to compute](../../time-to-compute.md#changing-it-is-not-built) says what a change would take.

**Cost.** A script that founds a network must give the flag, or set `TIDEMARK_COMPUTE_TIME`.

**Test.** `no_network_is_founded_without_stating_its_time`.
