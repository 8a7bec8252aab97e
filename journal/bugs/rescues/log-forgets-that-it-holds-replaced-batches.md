# An anchor log that knew its batches to be replaced served them again after each restart

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a rescue the log lost its disk, and was given handovers that had been saved before the rescue. A validator that had slept through the
rescue reached it first, and filled it with replaced batches. Once the others had answered the roll call, the log withheld those. But after each restart it served
them again until they answered once more, and it never raised `TidemarkRival`.

**Cause.** The log kept what it had learned only in memory, and no metric showed it.

**Fix.** It writes a note to `replaced.records`, and reads that at each start. The note names the log's last batch, so it does not apply to a sound backup that
is copied over the folder. `tidemark_anchor_log_holds_replaced` raises the alert.

A log that is given old handovers [still takes the batches](old-handovers-let-in-replaced-batches.md) in the first place, since `--handovers` is the operator's word that none is missing.

**Cost.** If [a retired committee's keys](../handovers/retired-keys-answer-the-roll-call.md) show a log that lacks its handover a false rescue, a restart no longer
clears that. Start the log on an empty folder, or delete the note.

**Test.** `nor_does_it_serve_them_after_a_restart_unless_they_have_gone`, in `crates/anchor/tests/anchor_log/roll_calls.rs`.
