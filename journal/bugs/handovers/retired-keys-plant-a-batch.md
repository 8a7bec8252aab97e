# A retired committee's keys could plant a batch in an archive

**Status:** fixed.  **Found by:** a review.

**How it showed.** One liar served batches that were signed with leaked keys of an earlier committee. A validator that was filling
a hole, or catching up, kept them for good.

**Cause.** Any quorum's signatures were believed. An earlier check of the hash chain had gone, with its tests, when the follower
was rewritten.

**Fix.** Once a header or f + 1 peers show that another committee is at work, a retired one's batch needs more: a later batch or a
known handover that follows from it, the anchor log, or f + 1 validators. The archive again refuses old batches that do not link
to their neighbours.
A process with no seat asks the anchor log before anyone else, so that an impostor cannot be the first to tell of handovers.

**Cost.** The backfill asks the anchor log for each such run, or fetches it f + 1 times while the log is down. A process that is
behind a handover skips more readily.

**Test.** `a_retired_committees_keys_cannot_plant_a_batch_in_a_hole`, in `crates/protocol/tests/eras/histories.rs`;
`a_retired_committees_keys_plant_nothing_in_a_validator_that_has_seen_no_later_header` and
`nor_do_they_plant_a_batch_above_the_floor`, in `crates/protocol/tests/eras/stragglers.rs`;
`batches_of_another_chain_are_not_let_into_a_gap`, in `crates/history/src/history/tests.rs`.
