# A stopped epoch gave early dissenters the result, if most keys had voted

**Status:** fixed.  **Found by:** an independent test of troubled epochs, before their release.

**How it showed.** Keys voted on one project at 1 s and on another at 6 s. An outage began at 4 s, and three early dissenters won the second "3 of 3" against 400.

**Cause.** With over half of the keys present, a stopped epoch was judged like a strained one, as if its losses were random.

**Fix.** A stopped epoch publishes only a hash that most of all the keys back.

**Cost.** A large network gets no result from an epoch whose last call or cutoff falls in an outage, however few votes were lost.

**Test.** `an_outage_gives_no_result_without_proof_however_many_keys_voted`, in `crates/types/src/batch/trouble.rs`.
