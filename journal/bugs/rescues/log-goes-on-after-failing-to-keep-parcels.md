# The anchor log went on after it had failed to write a signer's parcels

**Status:** fixed.  **Found by:** a review.

**How it showed.** A sync of the log's file of parcels failed during a rescue. The signer was refused, but the log kept running, where the guide
says that it stops and names the file. If what failed was the last sync, of the folder, a second offer was confirmed without any sync.

**Cause.** These files do not go through the stores, and every error in them was taken for a failure to read.

**Fix.** A failed write, sync or rename there stops the log, with the same sentence as any other. An offer that is repeated syncs the folder.
A failure to read, or a lack of file descriptors, is still only refused.

**Cost.** None on a disk that works.

**Test.** `an_anchor_log_that_cannot_keep_a_signers_parcels_stops_with_a_sentence`, in `crates/tidemark/tests/disks/rescue.rs`.
