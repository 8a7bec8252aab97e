# A validator that woke with nobody in reach showed replaced batches for a moment

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator was paused through a rescue, and woke cut off from the log and its peers. From 1.5 s to 1.6 s after that, it served
batches that the rescue had replaced. [Reads that wait](last-batch-refused-on-coming-back.md) were likely to meet that moment.

**Cause.** Heartbeats from before the rescue had waited in its socket. They counted as heard for 1.5 s from when it read them. It distrusted
itself for 1.5 s from its first turn, which ended a little sooner.

**Fix.** After a pause it shows no unanchored batch for 2.5 s. That leaves a second in which to read what has waited. A machine that is too starved for that could
still show one.

**Cost.** A batch that is not in the log is withheld for one more second after a pause.

**Test.** `answers_from_before_a_pause_show_nothing_however_late_they_are_read`, in `crates/protocol/tests/eras/histories.rs`. [A later fix](old-answers-outlast-a-pause.md) replaced this one.
