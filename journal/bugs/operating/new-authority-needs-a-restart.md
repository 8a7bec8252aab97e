# A new private authority stopped anchoring at the log's next restart

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators' `SSL_CERT_FILE` had the new authority, and their warning said to put it there.

**Cause.** The file was read once.

**Fix.** It is read again for the next connection whenever it has changed. While it is broken, the last sound file's authorities still count.

**Test.** `the_file_of_authorities_counts_as_it_is_now_however_it_was_saved`, in `crates/client/src/connection/route_tests.rs`.
