# A process that started afresh after a rescue could die of SIGPIPE

**Status:** fixed.  **Found by:** the independent checker, on a busy machine.

**How it showed.** A validator slept through a rescue, woke, logged `starting afresh` and ended with signal 13. Nothing started it again, and
when two others were stopped the mesh had no quorum.

**Cause.** Rust ignores SIGPIPE, but restores its default action just before it replaces the program. The API's threads were still answering
then, and the clients of a validator that has slept have mostly gone.

**Fix.** The API's threads are stopped before the program is replaced. A SIGTERM that comes meanwhile is still heeded.
[A log whose reader has gone](restart-dies-of-a-broken-pipe.md) could still raise the signal, and the fix for that has replaced this one.

**Cost.** Starting afresh waits up to 1 s for reads of the disk that are under way.

**Test.** `a_validator_that_starts_afresh_after_a_rescue_survives_clients_that_have_gone`, in `crates/tidemark/tests/disks/replaced.rs`.
