# A test's liar could begin to withhold before the gaps that it was waiting for

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** Once, on a busy machine, the set-up of a test gave up waiting for its liar to be ten batches ahead.

**Cause.** By reading, since the logs were gone. The liar is to keep its signatures on the gaps of a 20-epoch outage. It began at the first
message with two signatures or more. If a short run came first, the mesh stopped there, and the liar never got far ahead.

**Fix.** It begins at the first run of ten or more, which is what the test waits for. No assertion or time changed. The test before it,
of gaps that only a liar holds, has the same set-up.

**Cost.** None.

**Test.** `nor_do_they_if_the_liar_shows_the_last_gap_and_gives_only_an_earlier_one`, in `crates/tidemark/tests/disks/handovers.rs`.
