# Batches that survived only in the middle of a hole were never fetched, or had their entries given up

**Status:** fixed.  **Found by:** a review.

**How it showed.** A running peer had a stretch in the middle of a hole. The backfill missed it, and with `without_entries` took
the anchor log's hollow copies for good.

**Cause.** It asked only for the hole's start, and then ever closer to its end. A refusal said nothing of what the source did
have.

**Fix.** A refusal names the next epoch that its sender has, and a run of hollow batches shows where to go on. The backfill sweeps
each piece by those leads, and by even strides in case an answer is lost, before it gives anything up.

**Cost.** Hollow batches come later: by at least 0.75 s for each 16 epochs, and for each epoch if a liar names them all. Four
pieces are swept at a time.

**Test.** `single_batches_in_the_middle_of_a_hole_are_not_given_up` and
`twenty_whole_batches_in_a_row_are_never_given_up_wherever_they_lie`, in `crates/protocol/src/follower/tests/holes.rs`.
