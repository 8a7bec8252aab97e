# A batch whose upload took over a minute was never anchored

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A batch of 9 MB went to the log at 125 kB a second. The log closed each upload after 61 s, and
anchoring stood still.

**Cause.** A connection is closed after 60 s without progress, and a body's arrival did not count as progress.

**Fix.** Each mebibyte of a body counts. The limit of 10 s for each still holds.

**Test.** `an_upload_that_keeps_its_pace_is_not_taken_for_idle`, in `crates/http/tests/hostile_clients.rs`.
