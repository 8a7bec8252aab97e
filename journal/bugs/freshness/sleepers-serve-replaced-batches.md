# Sleepers and observers served batches that a rescue had replaced

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** A validator that slept through a rescue served the replaced batches until it heard the news. An
observer that could not reach the anchor log did so for an epoch or more.

**Cause.** A server gave any batch on its disk to whoever asked for its number.

**Fix.** A server compares its batches with the anchor log's, and records how far they are anchored. It shows a later
one only while it hears the log, a server named with `--from`, or f + 1 validators, and they tell of no rescue.
Otherwise it answers `recovering`.

**Cost.** Two or three small requests to the log each epoch. A server that hears nobody refuses its batches that it has
not seen anchored, unless the reader adds `unconfirmed=true`. What a server has heard counts for up to an epoch and 1.5
s.

**Test.** `a_validator_that_slept_through_a_rescue_does_not_serve_them_before_it_has_heard_any_news` and
`a_validator_that_starts_with_nobody_in_reach_still_serves_what_was_anchored`, in
`crates/tidemark/tests/disks/replaced.rs`.
