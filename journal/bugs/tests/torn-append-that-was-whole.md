# The test of power cuts could leave its made-up append whole

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** Once, a validator in that test would not start, saying that its folder was in an unknown format. It passed the next 64 times.

**Cause.** The test appends a frame of random bytes, and overwrites some of its sectors. If the only such sector holds one byte of the frame,
it can be overwritten with the same byte. The frame then passes its checksum, and is rightly refused, since no validator wrote it. A model of
the test gives that in one run of 4,000. The folder was gone, so this is not proved. But the error has no other source there, and every
record's encoding is derived, so what a validator writes it can read.

**Fix.** If the frame is still whole, the test flips a bit in it. The seed and all other cases are as before.

**Cost.** None.

**Test.** `nobody_sits_out_and_every_receipt_is_honoured`, in `crates/tidemark/tests/disks/power.rs`.
