# A reader with one URL could not tell whether there was a rescue

**Status:** fixed.  **Found by:** a review.

**How it shows.** A liar names itself as every server, and serves the replaced batches.

**Cause.** The genesis has no addresses, so all that the reader hears comes from the liar.

**Fix.** A reader believes a header only once it is [settled](../../readers-and-rescues.md), by its attestation or a later header, and a rescue replaces no such batch. So it no longer matters whether the reader hears of the rescue. That page has the cost.

**What is left.** The last resort, after the key folders are lost too, can replace a settled batch. `nor_one_that_the_last_resort_replaced_although_it_was_settled` is expected to fail.

**Test.** `a_reader_that_has_only_a_liars_url_can_tell_that_there_was_a_rescue`, in `crates/client/tests/hostile/unknowable.rs`.
