# A batch of over 1,000 KiB that only an unnamed observer had did not come back

**Status:** fixed.  **Found by:** a review.

**How it showed.** Observers [send validators the batches that they want](entries-only-at-an-observer.md), but passed over one
that did not fit in a request. With `without_entries` its entries were then given up, though the observer still served them.

**Cause.** A request's body is limited to 1 MiB, so that strangers cannot fill a validator's memory.

**Fix.** Such a batch goes in pieces, to `/v1/wanted/pieces`. The first must hold a signed header that is wanted, which bounds the
length. Each sender has an upload of its own, and the oldest makes room, so a stranger can neither spoil one nor hold a place. No entries
are given up while pieces are coming.

**Cost.** A new route. While batches are wanted, strangers can take 128 MiB besides the largest upload, and can put off the giving up of
entries by half an hour.

**Test.** `a_batch_of_any_size_is_offered_to_a_validator_that_wants_it`, in `crates/node/src/api/tests/reading.rs`;
`a_batch_of_several_mib_that_only_an_observer_has_comes_back_after_every_disk_is_lost`, in `crates/tidemark/tests/disks/large.rs`; and
those in `crates/node/src/api/tests/wanted.rs`.
