# An empty anchor log whose clock had yet to be set said that it was ready, and denied anchored batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log lost its disk, and started with a clock from before the end of epoch 0, as a new machine's may be. It said `ready`, and
answered `not_final` for anchored batches until the validators had refilled it.

**Cause.** An empty log skipped its roll call if the clock said that no epoch had ended.

**Fix.** That special case is gone. The log no longer reads the clock at its start.

**Cost.** A new network's log is `recovering` until a quorum of validators has reached it, which takes up to half a second once they run. There is no batch to anchor before that.

**Test.** `an_empty_log_denies_no_batch_although_its_clock_says_that_no_epoch_has_ended`, in `crates/anchor/tests/anchor_log/roll_calls.rs`. It replaces a test of the special case.
