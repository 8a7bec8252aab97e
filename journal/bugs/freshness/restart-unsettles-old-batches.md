# Validators that restarted in an outage without the log called no old batch settled

**Status:** fixed.  **Found by:** an independent test of the clients.

**How it showed.** The log died, the mesh made one more batch, and then all four validators died. Two started again. They served an old batch and its successor, but `batch`, `verify` and `fate` would not accept it.

**Cause.** A server offered only its very last header as proof that an earlier batch is settled. It may not show that header while it could have missed a rescue, and then it offered nothing.

**Fix.** It then offers the last header that it has seen anchored. A start also loads that batch's attestation, which is the only proof for the batch itself.

**Cost.** One header in memory.

**Test.** `a_validator_that_restarts_alone_and_without_the_log_still_settles_the_anchored_batches`, in `crates/tidemark/tests/disks/outage.rs`.
