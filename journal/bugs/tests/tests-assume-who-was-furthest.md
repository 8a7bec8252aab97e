# Three tests of rescues assumed that the surviving disk had the last batch

**Status:** fixed.  **Found by:** test runs in which the test's own process was paused at random, for up to a second.

**How it showed.** `a_rescue_on_an_emptied_anchor_log_does_not_erase_the_last_copy_of_what_was_anchored` was told that
"the batches of epochs 7 to 7 were final, but the anchor log lacks them", after the survivor had refilled the log.

**Cause.** The test stops the survivor, and then wipes the other three. Each validator makes a batch final for itself, so if that
happens just after a cutoff, the three can have one that the survivor lacks. That batch is then truly lost, and the command is right to refuse.
Two other tests had the same set-up.

**Fix.** The set-up stops the others first, and compares their key folders with the survivor's status. If one was further, it lets them run on and
stops them again. What the tests then check is the same.

**What failed.** Starting only the furthest one again, for the survivor to copy from, never ended while the log was down. And an observer
that hears only one validator, and not the log, serves no batch that is not anchored, so its test leaves two running as before.

**Cost.** None. The programs are unchanged.

**Test.** The callers of `leave_the_fourth_with_every_batch`, in `crates/tidemark/tests/disks/rewinds.rs`.
