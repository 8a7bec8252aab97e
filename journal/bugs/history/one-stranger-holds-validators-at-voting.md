# One stranger can keep rescued validators `voting`

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** After a rescue with `without_entries`, one address sent 70 malformed requests at a time to each `/v1/wanted`. All four validators stayed `voting`,
and refused an old anchored batch, to the end of the run. Without the stranger they were `ready` after 20 s.

**Cause.** [The wait for entries begins again](flood-outlasts-the-wait-for-entries.md) whenever an offer finds no turn, even if it is junk, and waited only behind its own address's.

**A failed try.** `293e0cfb` deleted the rule, since entries that were given up are now [taken back](observer-returns-too-late.md). The stranger lost its hold. But a validator
could then say `ready` before a crowded-out observer's entries were in, and that observer might be destroyed on its word. We had promised otherwise, so we undid it.

**Why it is open.** Two other cures were weighed, and neither was built. Not counting an address that crowds itself would give up, for good, the entries of an observer that shares
a proxy with strangers. Not counting malformed bodies would only make the stranger send well-formed junk, and telling that from a real offer is the work that the turns ration.

**Cost.** Old batches stay missing while it lasts. Nothing is lost, and new batches and receipts go on. The validator warns in its log, and the operator ends it by letting only known observers post there.

**Test.** `junk_that_finds_no_turn_does_not_put_off_the_end_of_the_wait_for_entries`, in `crates/node/src/api/tests/wanted.rs`, is expected to fail.
