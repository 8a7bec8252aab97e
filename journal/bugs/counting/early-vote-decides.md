# One early vote decided a project if an outage began after the epoch's first quarter

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** One key voted a wrong hash in the first second. Two of four validators were killed at 4 s, and 20 keys sent the right hash at 7 s. The wrong one was anchored as "1 of 1". Clients that held their votes for the time to compute met the same.

**Cause.** Any quarter of an epoch counted as attendance.

**Fix.** [Troubled epochs](../../troubled-epochs.md): an epoch whose last call had no quorum gives only hashes that most of all the keys back.

**Cost.** See [the design](../../troubled-epochs.md#what-it-costs).

**Test.** `an_outage_at_any_second_lets_no_early_vote_decide_and_calls_none_late`, in `crates/protocol/tests/counting/outages.rs`.
