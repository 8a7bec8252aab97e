# A liar's endless lane on the anchor log made a rescue lose honest lanes' receipts

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A liar gave the log 300,000 empty parcels. After the rescue each validator spent its time on those, and
never fetched the later lanes. The one good disk started late, and 44 receipts were broken.

**Cause.** The log applied none of a lane's limits. A validator verified each lane before it fetched the next, and gave up
at the first error.

**Fix.** A chain must keep the lane's limits on size and on the lead. A validator downloads every lane first, and tries
again after an error.

**Cost.** If the log is down, a start just after a rescue waits an epoch for it.

**Test.** `a_chain_of_parcels_that_no_validator_would_store_does_not_verify`, in
`crates/protocol/tests/eras/aftermath.rs`.
