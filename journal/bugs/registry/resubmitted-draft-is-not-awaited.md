# `registry submit`, run again, did not wait for the change to be safe

**Status:** fixed.  **Found by:** an independent test of the operator's tools, on real processes.

**How it showed.** With the anchor log down, the command was interrupted while it waited, and run again. It exited with 0 at once, although a rescue could still undo the change.

**Cause.** A draft whose amendments were all applied returned before the wait.

**Fix.** It waits for the draft's last amendment.

**Cost.** Up to an epoch, while the log is down.

**Test.** `a_draft_that_is_submitted_again_is_awaited_until_no_rescue_can_undo_it`.
