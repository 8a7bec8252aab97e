# One header that nobody had kept every validator `voting`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All four pruned under `30db6329`, which kept no outlines, and one old batch rotted at the log. After the upgrade all stayed `voting`, `status` exited with 3, and no retired share was erased again.

**Cause.** An outline that had been given up let a disk stop `recovering`, but still kept its history from being complete.

**Fix.** A history is complete without an outline that the validators deny and the log reports as damaged. The log's word matters, since any holder that reaches it would have mended it, whatever its URL.
The outline still counts as `missing`, and is still asked for.

**Cost.** After each start a validator is `voting` until enough others have denied it again. One that wants the whole batch stays `voting`.

**Test.** `an_outline_that_the_log_and_every_validator_have_lost_keeps_nobody_from_being_ready`, in `crates/tidemark/tests/disks/unwanted.rs`.
