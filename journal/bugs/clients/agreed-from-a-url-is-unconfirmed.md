# From one URL, `agreed` was unconfirmed in each epoch's last 2 s

**Status:** fixed.  **Found by:** a tester on real processes.

**Cause.** To allow for a slow clock, the client waits there for the next batch. It then searched as if the hash were an old one, which needs the word of f + 1 validators.

**Fix.** It first reads the result in that batch.

**Cost.** One more read, if that has no such hash.

**Test.** `nobodys_word_is_needed_either_if_the_latest_batch_comes_during_the_search`.
