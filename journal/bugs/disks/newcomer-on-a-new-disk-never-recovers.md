# A newcomer that loses its disk before its era stays `recovering`

**Status:** open.  **Found by:** an independent test of the core.

**How it shows.** A newcomer loses its data folder between the ceremony and `amend submit`. It follows every batch, but is still `recovering` twenty epochs later, and `amend submit` refuses.
That command now names the way round: run `init` again, on an empty data folder.

**Cause.** Only a seat can sit out, and a newcomer has none.

**What could cure it.** Not the lack of a `voted` record, since the key folder may be a backup. A key that is in no committee, by what a quorum has just confirmed, has forgotten nothing,
and could write the mark of `init` itself. We have not built that.

**Test.** `a_newcomer_that_loses_its_disk_before_its_era_recovers_by_itself`, in `crates/protocol/tests/eras/copies.rs`, is expected to fail.
