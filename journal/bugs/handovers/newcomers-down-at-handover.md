# The mesh stopped for good if the newcomers were down while the old committee finished

**Status:** fixed.  **Found by:** a review.

**How it showed.** Every seat was handed over while the newcomers were down. When they started, they never got the old committee's
last batches, and no epoch became final again.

**Cause.** A retired validator names no latest batch until it hears its successors. The successors asked for batches only from
servers that had named one.

**Fix.** A server that may be behind is asked for its last header by number. It does not count as saying how far the mesh is, but
its header proves itself, and it is asked for batches.

**Cost.** Two more requests for each poll of a server that is behind.

**Test.** `successors::`, in `crates/tidemark/tests/disks`, and
`a_new_committee_that_must_skip_takes_over_without_the_anchor_log`, in `crates/protocol/tests/eras/stragglers.rs`.
