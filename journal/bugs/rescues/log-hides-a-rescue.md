# The anchor log can hide a rescue, or show one that was called off

**Status:** open.  **Found by:** a review.

**How it shows.** A reader then believes a replaced batch, or calls a good one replaced.

**Cause.** The log decides whether a signed rescue happens. Until the rescued mesh has made a batch, nobody else can show that it did, and nobody can ever show that it did not.

**Why it stays open.** A lying log [looks like an honest one](../../what-cannot-be-known.md#readers) while those who know better are out of reach. Calling a good batch replaced is the price of the promise that `verify` says `REPLACED` on the log's word.

**What to do.** Reach the log over TLS, and hear of rescues from the operators.

**Test.** `the_log_cannot_hide_a_rescue` and `the_log_cannot_show_a_rescue_that_was_called_off`, in `crates/client/tests/hostile/unknowable.rs`, are expected to fail.
