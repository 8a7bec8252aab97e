# Silent name servers stopped a fleet from saving votes

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After half a minute without answers, `saved` took 16 to 24 s.

**Cause.** Each request that gave up left its lookup running, and the next began another. They took all 512 threads of the pool that the store also uses.

**Fix.** All who want a name share one lookup, on a thread of its own.

**Test.** `callers_who_give_up_on_silent_name_servers_leave_one_lookup_between_them`, in `crates/client/src/names.rs`.
