# A repeated `add` took a submitter's assignments away

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After `add KEY a` and `assign KEY a b`, running the first file again dropped `b`. So could anyone who
sent the registrar another's public key as their own.

**Cause.** `add` replaced the record of a key that was registered.

**Fix.** It only adds to that key's assignments.

**Cost.** Use `assign` to take one away.

**Test.** `adding_a_key_again_takes_none_of_its_assignments_away`, in `crates/client/src/registrar.rs`.
