# An anchor log that is put back to before a rescue can take the batches that the rescue replaced

**Status:** open.  **Found by:** a review.

**How it showed.** A snapshot of the log's whole volume, from before a rescue, is put back. No validator that knows of the rescue
reaches it for 3 s, but one that slept through the rescue does. The log takes that one's batches, and serves them.

**Cause.** The log sees just what it would see after a plain restart before any rescue, when one validator brings it the last copy of some
final batches. It must take those, or the rescue would replace them.

**What was tried.** The log [no longer says that it is ready](bug-log-from-a-snapshot.md). One answer that shows the rescue now stops it from
taking batches, and more than f stop it from serving those that were replaced. To take nothing without a quorum would close the rest,
but then no lone survivor could save its batches in a log that had merely restarted, which is far more likely.

**Cost.** After putting back such a snapshot, run `touch LABEL` in the log's folder, or start it with `--handovers`.

**Test.** `a_log_from_a_snapshot_takes_nothing_that_a_later_rescue_replaced`, in `crates/anchor/tests/anchor_log/roll_calls.rs`. The part that
is fixed has `a_log_that_hears_of_a_rescue_takes_no_more_batches_and_serves_none_that_it_replaced`, beside it.
