# A batch of over 1,000 KiB that only an unnamed observer has does not come back

**Status:** open.  **Found by:** a review.

**How it showed.** Observers [send validators the batches that they want](bug-entries-only-at-an-observer.md), but pass over one
that does not fit in a request. With `without_entries` its entries are then given up, though the observer still serves them. A
batch at the rated load is about half that size.

**Cause.** A request's body is limited to 1 MiB, so that strangers cannot fill a validator's memory.

**What was tried.** Only the offers of whole batches were built. A cure would send the signed header first, and then as many
pieces as that allows. Meanwhile, put the observer's URL in the place of another validator's in `directory`: a validator then
fetches batches of any size from it.

**Cost.** None.

**Test.** `a_batch_of_any_size_is_offered_to_a_validator_that_wants_it`, in `crates/node/src/api/tests/reading.rs`.
