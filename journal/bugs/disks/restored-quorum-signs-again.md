# A restored quorum that cannot reach the log makes second batches

**Status:** open.  **Found by:** the outside check.

**How it shows.** Machines go back to backups, key folders and all. With those who slept since, and liars, they are a quorum. They make rival batches and void receipts until they hear the log.

**Cause.** Nothing that they hold or hear is later than the backups.

**Why it stays open.** They [see what they would after a power cut](../../what-cannot-be-known.md#restored-machines), when they must resume. [With the log in reach](quorum-from-backups.md), or their key folders intact, they stop.

**What to do.** Start a restored machine only where it reaches the log.

**Test.** `restored_machines_make_no_rival_although_the_log_is_down`, in `crates/protocol/tests/eras/unknowable.rs`, is expected to fail.
