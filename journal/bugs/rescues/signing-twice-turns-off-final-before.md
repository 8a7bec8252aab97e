# After signing a rescue twice, a validator no longer recorded its final batches in its key folder

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An operator signed while the anchor log was in the middle of a handover. Another then anchored the rest, and the first signed again.
After the rescue its `final-before` file stayed at 2 while the others' reached 35. That file is what shows an old disk, and what keeps a later
rescue from replacing final batches.

**Cause.** The first signature marked the data folder as new in two eras, one for each committee. The rescue that happened began only one.
The other mark passed for the state of the last seat, which thus seemed never to have started.

**Fix.** Once a process knows which eras the rescue began, it ignores a mark for any other. If a handover later begins an era with that number,
the usual rule says whether the seat is new.

**Cost.** None.

**Test.** `one_who_had_signed_for_an_era_that_never_began_still_records_its_final_batches`, in `crates/protocol/tests/eras/rescues.rs`.
