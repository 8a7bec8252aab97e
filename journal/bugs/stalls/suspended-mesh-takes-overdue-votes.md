# A mesh that was suspended takes overdue votes for two seconds after it wakes

**Status:** open.  **Found by:** the simulator.

**How it showed.** The audit's rule that an epoch with no quorum has no results failed in `a_whole_mesh_that_was_suspended_wakes_to_the_present`.

**Cause.** A machine that sleeps stops its steady clock. A validator tells the time by that clock, and [moves it far](../../clock.md) only when f + 1 wall clocks
have called for that for 1.5 s. So if a whole quorum sleeps, as a devnet on a laptop does, it goes on with the epoch in which it fell asleep for about 2 s.
A vote for that epoch then counts, however long the sleep was. A pause that leaves the steady clock running, such as `SIGSTOP`, has no such effect.

**What is fixed.** Those seconds are no [attendance](../../void-epochs.md), apart from the first heartbeat or two. So an epoch that had hardly begun stays void.

**What was considered, and not built.** A validator could refuse votes, or hold them back, from a jump of its own wall clock until its peers have answered.
It cannot tell a sleep from a wrong step of its own clock any sooner. But we promise that f clocks may jump at no cost to any client, and near a cutoff
that wait would make timely votes late. A steady clock that runs on in sleep (`CLOCK_BOOTTIME`) would cure laptops, though not every paused virtual machine.

**Test.** `a_mesh_that_was_suspended_counts_no_overdue_vote_as_it_wakes`, in `crates/protocol/tests/counting/outages.rs`, is an expected failure.
