# A latecomer's erased share can be rebuilt from its key

**Status:** partly fixed: it is still so for a sitting validator.  **Found by:** a review, and then a tester on real processes.

**How it showed.** One founder joined a ceremony after the others had finished. Its share was deleted. With only `validator.key` and the public files, `ceremony join` wrote it again.

**Cause.** Dealings for an operator who sent no card were encrypted to its lasting key.

**Fix.** An enrolment now has a signed key of its own, to which they are encrypted. Its secret lies beside `validator.key`, and is erased before the share gets its name.
An enrolment or a proposal by an earlier release still works, without that protection.

**Cost.** A founder or newcomer who lacks that secret gets no share if a dealer lacks its card, or leaves it out. It must then enrol again for a new ceremony. `30db6329` cannot read the new enrolments.

**What is left.** A sitting validator does not enrol, so the dealers know no erasable key of its own. To give it no share would bench every absentee until another ceremony. The other cures, which we have not built, are
a key that each ceremony publishes for the next, or that a quorum comes back to help a latecomer. At most f shares are exposed, where the coin takes a quorum.

**Tests.** `the_key_of_a_founder_who_was_away_does_not_give_its_share`, in `crates/ceremony/tests/proposed.rs`. Beside it, `nor_does_that_of_a_sitting_validator` is expected to fail.
