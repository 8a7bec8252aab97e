# A vote that was refused in a wave did not come back if a validator was silent, or if all had been asked

**Status:** fixed.  **Found by:** a review.

**How it showed.** In a model of the mesh, a client's first validator was frozen, and its second proved a jam that was over a second later.
The client then waited for the first until its patience ended, and the vote was lost.

**Cause.** [Coming back](refused-wave-is-given-up.md) was planned only when no attempt was under way. The Rust client also dropped the plan if
every validator had been asked and had named a later time, which is soon so in a small committee.

**Fix.** Both clients come back unless more than f attempts are under way. The Rust client then asks any validator that has answered, as Python's does.

**Cost.** A few more requests in a submitter's first overload.

**Test.** `a_vote_comes_back_although_a_silent_validator_has_yet_to_answer`, in each client's tests of failover, and
`a_vote_comes_back_although_every_validator_has_named_a_later_time`, in `crates/client/src/failover/tests/liars.rs`.
