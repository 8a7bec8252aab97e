# A mesh that was suspended took overdue votes for two seconds after it woke

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** An epoch through which every machine slept had results. In 2 of 10,000 seeds, a vote that was sent over 5 s after its cutoff counted.

**Cause.** A machine that sleeps stops its steady clock. A validator tells the time by that clock, and [moves it far](../../clock.md) only when f + 1 wall clocks
have called for that for 1.5 s. So if a whole quorum slept, as a devnet on a laptop does, it went on with the epoch in which it fell asleep for about 2 s.

**Fix.** When its own wall clock leaps ahead, a validator packs nothing, and counts no [attendance](../../void-epochs.md), until a quorum has echoed a later ping (`validator/waking.rs`).
If their clocks have leapt too, it waits for its own to follow, and refuses what it held. Otherwise it goes on.

**Cost.** One whose clock was merely stepped holds its clients' votes, and the closing of its lane, for up to a heartbeat and a round trip. It refuses none.

**A wrong guess.** We first stopped only the attendance, and thought the rest too rare to be worth any wait. But the votes that queued during the sleep are the first thing that a validator reads.
A steady clock that runs on in sleep (`CLOCK_BOOTTIME`) would cure laptops, though not every paused virtual machine, and was not built.

**Test.** `a_mesh_that_was_suspended_counts_no_overdue_vote_as_it_wakes`, in `crates/protocol/tests/counting/outages.rs`.
