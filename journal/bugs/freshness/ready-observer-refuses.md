# With short epochs, a ready observer could not name the latest batch

**Status:** fixed.  **Found by:** a test on real processes.

**How it showed.** With epochs of 500 ms on a busy machine, an observer passed `/readyz` and then refused `latest`. No release had this bug.

**Cause.** By reading: [a strict denial](final-batch-is-denied.md) needs f + 1 validators to deny the observer's next batch. That batch can arrive each time while they wait to be confirmed, so none ever denies it.

**Fix.** A validator that gives the batch is then asked for its latest, which denies the one after that.

We first guessed that the observer was behind for a moment, and let reads wait for that. The test still failed.

**Cost.** One more request to such a validator, while a read waits.

**Test.** `a_new_observer_is_not_ready_until_it_can_answer`, in `crates/tidemark/tests/disks/observer.rs`. It showed the bug only now and then.
