# Votes with timely receipts were listed as late

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** An outage from the second second made an epoch void, and with it 20 votes that had receipts. So did a restart between two stretches that were each under a quarter, and disks that stalled for 2 s at a time although no vote was refused.

**Cause.** A void epoch could withhold its results only by calling every claim late. Attendance forgot the time before a restart, and dropped any between two late echoes.

**Fix.** [Troubled epochs](../../troubled-epochs.md) list and count their votes as usual, and withhold only hashes.

**Cost.** See [the design](../../troubled-epochs.md#what-it-costs).

**Test.** `most_of_the_keys_still_decide_an_epoch_of_an_outage` and `an_outage_at_any_second_lets_no_early_vote_decide_and_calls_none_late`, in `crates/protocol/tests/counting/outages.rs`.
