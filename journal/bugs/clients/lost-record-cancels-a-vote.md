# A worker that has lost its record cancels its own vote

**Status:** partly fixed. The validator that is asked must be honest, and hold the first hash.  **Found by:** an audit of the known bugs, and then shown on real processes.

**How it showed.** `tidemark submit` ran twice in containers with no volume, for two blocks of one epoch. Both runs got receipts, and the batch counted neither hash. Two machines with one key do the same.

**Cause.** Only the client remembers what it has signed. A validator whose lanes hold the first hash receipts the second, because that is also how a vote is withdrawn.

**Fix.** A request says that it means to cancel nothing, and a validator that holds another hash [answers with its receipt](../../first-hash.md). The second run then fails, and the first hash counts.

**Tests.** `tests/known/run lost-record-cancels-a-vote`, "a lost record" in `tests/known/clients-vote-alike.py`, and `crates/protocol/src/epoch/tests/first_hash.rs`.
