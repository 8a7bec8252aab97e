# Answers that waited out a pause could show a batch that a rescue had replaced

**Status:** fixed.  **Found by:** a review.

**How it showed.** Only by reading, and in the test below. A validator is paused, a rescue replaces its last batch, and it wakes with nobody in reach. The heartbeats in its
socket then seem to show that it would have heard of any rescue.

**Cause.** An answer was dated by its arrival. The shell distrusted all answers for 2.5 s after a pause, but a starved process may read them later than that.

**Fix.** An answer is [dated by its question](../../freshness.md), and after a pause no answer to an earlier question counts. The shell's timers are gone.

**Test.** `answers_from_before_a_pause_show_nothing_however_late_they_are_read`, in `crates/protocol/tests/eras/histories.rs`.
