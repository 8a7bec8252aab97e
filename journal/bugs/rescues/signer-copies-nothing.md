# `rescue sign` succeeded although it could not copy the earlier signers' submissions

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A rescue fell into a rolling upgrade. The anchor log and the one good disk ran the old release, and the three lost disks the new.
Those three asked the log for [deposits](rival-parcel-at-the-log.md), which it did not know, and signed all the same. They started
before the good disk, and 74 receipts were broken.

**Cause.** The command gave up on the log as a validator does at a start, with a warning that never reached the terminal.

**Fix.** It fails, and writes no file, unless the log has answered for every lane. It is safe to repeat.

**Cost.** Nobody can sign until the log runs the same release, and can read its files of parcels.

**Test.** `nobody_signs_without_a_copy_of_what_earlier_signers_left`, in `crates/tidemark/tests/disks/rescue.rs`.
