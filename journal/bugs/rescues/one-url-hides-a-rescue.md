# A reader with one URL cannot tell whether there was a rescue

**Status:** open.  **Found by:** a review.

**How it shows.** A liar names itself as every server, and serves the replaced batches.

**Cause.** The genesis has no addresses, so all that the reader hears comes from the liar.

**Why it stays open.** It [sees what it would without a rescue](../../what-cannot-be-known.md#readers).

**What to do.** Use a `mesh.json` that names the real log.

**Test.** `a_reader_that_has_only_a_liars_url_can_tell_that_there_was_a_rescue`, in `crates/client/tests/hostile/unknowable.rs`, is expected to fail.
