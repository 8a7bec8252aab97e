# The Rust follower waited for ever on validators that had left

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The whole committee changed while `tidemark batch --follow` waited for a batch. The anchor log went down, and the leavers'
machines fell silent. The command printed nothing for 63 epochs, although it knew the new committee.

**Cause.** It listed the servers once for each batch, and tried those until one delivered.

**Fix.** While a batch is overdue, it starts afresh if another committee has taken over.

**Cost.** A download that is overdue at a handover begins again, once.

**Test.** `a_follower_turns_to_validators_that_it_learns_of_while_it_waits`, in `crates/client/tests/hostile/eras.rs`.
