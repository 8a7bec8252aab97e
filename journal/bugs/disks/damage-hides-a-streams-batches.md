# One damaged batch hid the good ones before it from a stream

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A stream from epoch 0 ended with no lines, because batch 9 was damaged. Asking again never got further.

**Cause.** Lines are sent in chunks, and an error dropped its whole chunk.

**Fix.** The lines before the error are sent, and the stream ends there.

**Cost.** None.

**Test.** `a_stream_gives_the_batches_before_a_damaged_one`, in `crates/anchor/tests/anchor_log/durability.rs`.
