# `join` halted a mesh by counting a cut-off validator as ready

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One operator of four missed a ceremony. Another approved, and its validator then lost its peers while its API still answered.
The amendment was submitted, and the next committee had no quorum.

**Cause.** The check before submitting took any state but `recovering` for ready. A stricter one ran only before signing.

**Fix.** A validator that is out of touch, or more than a window behind, counts like one that is down. The validators go by the same rule.

**Cost.** `amend show` and `amend submit` give such a validator 5 s to recover. In an outage, `submit` needs `--allow-benching` for a new coin or version.

**Test.** `validators_that_are_cut_off_or_run_another_release_are_not_counted_as_ready`, in `crates/tidemark/tests/operators/successors.rs`.
