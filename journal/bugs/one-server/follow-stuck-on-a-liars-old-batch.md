# One liar could keep `batch --follow` from showing anything while the anchor log was down

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators kept 20 epochs, and the log was killed at epoch 35. A liar called batch 1 the latest. The 5 of 16 followers that asked it
first showed nothing.

**Cause.** [An earlier fix](../clients/follow-begun-in-an-outage-skips-batches.md) took the first server's word, since to begin early seemed harmless. But no honest
server in reach still had that batch.

**Fix.** It asks every server, and begins with the newest header that verifies.

**Cost.** One small request to each server at the start. If the liar alone answers then, the follower still begins with its batch, and waits for a server that keeps that one.

**Test.** `one_validator_cannot_make_an_old_epoch_the_newest`, in `crates/client/tests/hostile/one_word.rs`.
