# A latecomer's erased share can be rebuilt from its key

**Status:** open.  **Found by:** a review, and then a tester on real processes.

**How it showed.** One operator joined a ceremony after the others had finished. Its share was deleted. With only `validator.key` and the public files, `ceremony join` wrote it again.

**Cause.** Dealings for an operator who sent no card are encrypted to its lasting key.

**What was tried.** In `873307be` an enrolment had a signed key of its own for those dealings, whose secret was erased with the first share. That closed the leak for founders and newcomers, though not for sitting validators, who do not enrol.
We undid it, since a tester on real processes then broke two plain uses:

- A proposer used the same enrolments in a second proposal. A founder who came late to that one could never get its share.
- Operators on `30db6329` could not read a proposal with such an enrolment, so a half-upgraded mesh could add nobody.

The first lies in the design: a secret that is erased serves no second ceremony, and one that is kept rebuilds the first share. We have not built the other cure, in which a quorum comes back to help each latecomer.

**Cost.** Erasing such a share protects nothing from a later thief of the key. That is at most f shares, where the coin takes a quorum.

**Test.** `tests/known/run absentees-share-is-rebuilt` is expected to fail.
