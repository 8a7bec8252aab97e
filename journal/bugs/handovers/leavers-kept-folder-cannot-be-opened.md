# No program would open the folder that a leaver had been told to keep

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A leaver had the only copy of old entries. As the guide says, its operator kept the data folder, and destroyed the key. Validators and observers then both refused that folder.

**Cause.** Its label names the key, and an observer takes only a label that names none.

**Fix.** An observer takes a validator's folder over if the folder's own handovers and batches show that its key [has left the committee](observer-takes-a-sitting-leavers-folder.md). It takes the key out of the label first, so no validator can use what an observer has written.

**Cost.** That cannot be undone. If a rescue brings the leaver's committee back, it signs on an empty folder. The folder of a validator that lost its key while in office is still refused, since it cannot be told from one that is only stopped.

**A second fault.** On a pruned leaver's folder, the observer did not serve the old attestations. Their signatures were there, but each is served with its batch's header, and an observer never opened the outlines.
It now reads them, at no cost if there are none, and still adds none.

**Test.** `an_observer_serves_a_leavers_folder_but_never_takes_a_sitting_validators`, in `crates/tidemark/tests/operators/leavers.rs`, and `an_observer_has_the_outlines_in_a_leavers_folder_and_adds_none`.
