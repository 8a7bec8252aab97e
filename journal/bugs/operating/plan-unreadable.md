# A next program that cannot read the plan, or a `noexec` data folder, allows no scheduled upgrade

**Status:** not a bug.  **Found by:** a review.

**The fear.** That a validator would be stranded on such a program, or fail at the switch.

**Why it cannot be.** The next program itself reads and writes the plan, in `tidemark upgrade`. The validator then runs the copy's `--check` before it agrees. So both are refused when the upgrade is asked for, and the validator votes on.
The second refusal now names `noexec`. We do not run a program from a folder where the operator has forbidden that.

A broken package that is installed all the same fails at the next restart, as it would with no plan.

**Test.** `an_upgrade_is_refused_if_the_plan_cannot_be_read_or_the_copy_cannot_be_run`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
