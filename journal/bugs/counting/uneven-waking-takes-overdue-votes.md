# Overdue votes counted after the machines had slept, if they woke unevenly

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** 57 of 80 votes that were sent 28 s after the cutoff counted, if one validator was paused while another woke. So did 33 of 40, if one woke with its old time.

**Cause.** The wait after a leap of the wall clock ended when a quorum had answered at any times, and no step was being proposed. But none is while too few readings are fresh. And readings from before the sleep still seemed fresh.

**Fix.** Readings from before a leap are not used, and the wait ends only on a comparison that had a quorum of later ones.

**Cost.** None that we measured.

**Test.** `no_overdue_vote_counts_if_machines_wake_one_after_another` and `no_overdue_vote_counts_if_one_machine_wakes_late_and_another_with_its_old_time`, in `crates/protocol/tests/counting/outages.rs`.
