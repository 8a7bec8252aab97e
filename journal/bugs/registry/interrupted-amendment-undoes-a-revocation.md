# The amendment of an interrupted `registry apply` could undo what the next run reported

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A registrar gave a revoked submitter a key by mistake, pressed Ctrl-C, and ran `revoke`. That said
that the registry already says so. Then the first amendment was applied, and the key went live.

**Cause.** A signed amendment stays good until it expires, and an empty plan never met it. Waiting would not do, as a
liar may keep it back.

**Fix.** An empty plan sends an empty amendment, which uses up the number. It is spared only if a note beside the key,
which is written before anything is sent, shows that the highest number that the key has signed is used up.

**Cost.** Without that note, a file that changes nothing takes an epoch and one amendment. Each copy of a key has its
own note, so keep the key in one place. Two copies are two registrars: either can undo what the other reported, and no
empty amendment prevents that.

**Test.** `the_amendment_of_an_interrupted_run_cannot_undo_what_a_later_run_reported`, in
`crates/tidemark/tests/operators/wrong_answers.rs`.

**Later.** The note proved [unsafe](sign-leaves-note-stale.md), and is gone.
