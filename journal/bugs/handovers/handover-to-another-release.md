# `join` handed over to validators that could not talk to each other

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four validators on 81a23fb were replaced by newcomers on a later release. Every `join` said "Applied", and no further epoch became final.

**Cause.** Readiness compared the protocol's version, which was the same, and not the peers' format.

**Fix.** Whoever does not speak the format that most of the next committee speak counts as benched. The commands and
[the validators' own survey](stranger-submits-held-back-handover.md) share that rule, in `node/src/readiness.rs`.

**Cost.** Such a change waits until a quorum runs one release.

**Test.** `validators_that_are_cut_off_or_run_another_release_are_not_counted_as_ready`, in `crates/tidemark/tests/operators/successors.rs`.
