# An anchor log whose disk hung said that it was ready

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every sync of the log hung. It anchored nothing, but its status said `ready`, `/readyz` was 200, and it called ever older batches the latest.

**Cause.** Only the roll call set the state, and a disk that hangs gives no error.

**Fix.** The log notes when each write begins. While one has been under way for over 5 s, it says `behind`, and answers `recovering` for the latest batch and for any that it lacks,
with a message that names the disk. It is ready again once the write ends. A new state would have been clearer, but programs that parse the status would not know it.

Validators and observers publish their status only after each step's sync, and say `behind` once it is 1.5 s old. So they needed no change.

**Test.** `a_log_whose_disk_hangs_is_not_ready_until_the_write_ends`, in `crates/anchor/tests/anchor_log/durability.rs`.
