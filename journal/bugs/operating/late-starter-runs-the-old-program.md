# A validator that was down at an upgrade ran the old program for three epochs

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The mesh needed it, and stayed paused for over three epochs after its start.

**Cause.** Turns lasted three epochs, and the others had stopped taking them.

**Fix.** Turns last one epoch, and the others take them too while they lack a quorum.

**Cost.** See [the design](../../reversible-upgrades.md#cost).

**Test.** `one_that_was_down_at_the_switch_has_tried_both_programs_an_epoch_after_its_start`, in `crates/node/src/upgrade/rule`.
