# `tidemark status` counted validators that lack old batches as ready

**Status:** fixed.  **Found by:** a review.

**How it showed.** It said "4 of 4 validators are ready" when none had the history. The guide tells operators to wait for `ready`
before they replace the next disk.

**Cause.** `voting` and `ready` were added up, since both count toward a quorum.

**Fix.** They are counted apart, and the table says to replace no disk while any is only `voting`. The exit status still says
whether a quorum votes.

**Cost.** A script that compares `ready` with `quorum` in the JSON must now add `voting`.

**Test.** `status_does_not_call_validators_ready_that_lack_old_batches`, in `crates/tidemark/tests/disks/offers.rs`.
