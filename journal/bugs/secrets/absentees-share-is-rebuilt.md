# A latecomer's erased share can be rebuilt from its key

**Status:** open.  **Found by:** a review, and then a tester on real processes.

**How it showed.** One operator joined a ceremony after the others had finished. Its share was deleted. With only `validator.key` and the public files, `ceremony join` wrote it again.

**Cause.** Dealings for an operator who sent no card are encrypted to its lasting key.

**What was tried.** Only on paper. An erasable key in the enrolment would cover founders and newcomers alone, change two formats, and lose the share if that secret were lost.

**Cost.** Erasing such a share protects nothing from a later thief of the key. That is at most f shares, where the coin takes a quorum.

**Test.** `tests/known/run absentees-share-is-rebuilt` is expected to fail.
