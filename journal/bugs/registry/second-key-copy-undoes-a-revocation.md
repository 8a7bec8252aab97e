# A second copy of the registrar's key undid a confirmed revocation

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One folder signed a new key for a revoked submitter, and was interrupted. The other applied `revoke`, which
sent nothing. The key then went live.

**Cause.** Each copy of the key had its own note of what it had signed.

**Fix.** [The note is gone](sign-leaves-note-stale.md).

**Cost.** As there.

**Test.** `nothing_that_was_signed_earlier_undoes_a_revocation_that_was_confirmed`, in
`crates/tidemark/tests/operators/verdicts.rs`.
