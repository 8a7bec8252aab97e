# A signed draft undid a revocation that `registry apply` had confirmed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A registrar signed a draft that gave a revoked submitter a key, thought better of it, and applied `revoke`.
That sent nothing. The draft was then applied.

**Cause.** `apply` spared the [empty amendment](interrupted-amendment-undoes-a-revocation.md) if a note beside the key showed
nothing outstanding, and `sign` did not write the note.

**Fix.** The note is gone, and every run uses up the next number. Having `sign` write the note would have left [copies of the
key](second-key-copy-undoes-a-revocation.md).

**Cost.** A file that changes nothing takes an epoch and 1 KiB of the registrar's room. We had once [taken that for a
bug](rerun-sends-an-empty-amendment.md), wrongly.

**Test.** `nothing_that_was_signed_earlier_undoes_a_revocation_that_was_confirmed`, in
`crates/tidemark/tests/operators/verdicts.rs`.
