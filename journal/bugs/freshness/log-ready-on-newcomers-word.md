# An emptied anchor log was ready on the word of newcomers who had signed nothing, and denied anchored batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Three newcomers stopped just after a handover, and the old committee anchored its last batches. The log then lost
its disk, and only the newcomers reached it. It said that it was ready without those batches.

**Cause.** The roll call counted a quorum of the newest committee, which need share nobody with the one that signs the log's next batch.

**Fix.** It needs a quorum of each.

**Cost.** A log that starts during a handover is not ready until both committees reach it, or it has the old one's last batch.

**Test.** `newcomers_alone_cannot_say_that_the_log_has_the_old_committees_last_batches`, in `crates/anchor/tests/anchor_log/retired.rs`.
