# A newcomer that lost its disk before its era stayed `recovering`

**Status:** fixed.  **Found by:** an independent test of the core.

**How it shows.** A newcomer loses its data folder between the ceremony and `amend submit`. It follows every batch, but is still `recovering` twenty epochs later, and `amend submit` refuses.

**Cause.** Only a seat can sit out, and a newcomer has none.

**Fix.** A key that is in no committee at work waits until f + 1 validators confirm its end of the chain, over an epoch after its start. No handover that it has missed was final by that start, so it has acted in no later era. It then writes the mark of `init` itself.
The lack of a `voted` record would not have done, since the key folder may be a backup.

**Cost.** None.

**Test.** `a_newcomer_that_loses_its_disk_before_its_era_recovers_by_itself`, in `crates/protocol/tests/eras/copies.rs`.
