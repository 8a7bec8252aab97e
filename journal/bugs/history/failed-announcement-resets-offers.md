# One failed announcement sent an observer back to its largest offers

**Status:** fixed.  **Found by:** a review.

**How it showed.** An observer's offer of old batches timed out on a narrow link, and so did the empty offer that announces the next,
smaller one. The observer gave up until the next epoch, and then began again with the size that had failed.

**Cause.** The size of an offer is remembered only within one round, and a failed announcement ended the round.

**Fix.** The observer sends its offer whether or not the announcement arrived.

**Cost.** A validator that stops answering in mid-round is tried a few more times, each with a smaller offer.

**Test.** `it_goes_on_with_less_although_saying_so_fails`, in `crates/node/src/api/tests/wanted.rs`.
