# A server that had a batch's entries back could list them as wanted

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One validator alone had got back entries that were given up. Its hollow record of that batch was damaged, and mended from a hollow
source. It still served the entries, but no other server asked it for them until it restarted.

**Cause.** Mending with a hollow batch marked the entries as lost, although the whole copy lay beside it. Nobody asks a server for what it wants itself.

**Fix.** They are not marked if there is a copy. If that copy is bad too, the next read notices.

**Cost.** None.

**Test.** `entries_that_are_back_are_not_wanted_again_when_their_hollow_batch_is_mended`, in `crates/history/src/history/tests/hollow.rs`.
