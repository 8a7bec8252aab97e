# A later `add` undid a revocation in the same file, and the command reported success

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A file said `revoke K` above the `add K` that had once registered that key. `registry apply` said that the registry already said
all of that, and K went on voting.

**Cause.** [So that a file can be run again](orders-cannot-be-run-again.md), only its outcome is compared with the registry. The outcome was that K is live.

**Fix.** A file is refused if it adds a live key that an earlier line took away, or if a key that it names in order to revoke or replace it ends up live.

**Cost.** None. `revoke 0` and then `replace 0 K` still leaves a live K as it is, since that is what a second run of a good file looks like.

**Test.** `a_file_may_not_take_a_live_key_away_and_bring_it_back`, in `crates/client/src/registrar.rs`.
