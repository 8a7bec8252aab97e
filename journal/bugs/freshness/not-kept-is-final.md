# While the log restarted, an old agreed hash read as "none"

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators kept 20 epochs, and the anchor log was down for a moment. `tidemark agreed` exited with 1, which means that there is no such hash.
Python's `batch` and `last_agreed` raised `Refused` at once. The log had the answer when it came back.

**Cause.** `not_kept` was final from f + 1 validators, like a refusal. But one honest validator's refusal holds for all, whereas its `not_kept` speaks only of its own disk.
One caller corrected for that. And `agreed` exited with 1 for every error.

**Fix.** The code that counts the answers makes `not_kept` final only if every server that could have the batch has said it. `agreed` exits with 3 for any error that may pass, and
`verify` does for a receipt whose batch nobody keeps. A follower no longer passes on the last server's refusal as final.

`latest` and `last_agreed` also took one server's batch for the latest if our own clock was still in the next epoch. They now allow for that clock being 2 s slow.

**Cost.** While one validator is down or lies, a read of entries that really are gone fails only when its patience has run out. In an epoch's last 2 s, `latest` asks every server, or waits for the batch.

**Test.** `a_server_that_is_down_may_keep_what_the_others_have_deleted`, in `crates/client/tests/hostile/pruned.rs`, and `a_slow_clock_does_not_make_the_batch_before_the_latest` in `agreed.rs`.
