# A validator that was paused, cut off or restored denied anchored batches, and said that it was ready

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** It said `not_final` of anchored batches, called an old batch the latest, and said `pending` of settled
submissions. `/readyz` was 200.

**Cause.** There were five ways. The published state could be of any age. A validator without a quorum answered as if the mesh had
paused. Old heartbeats counted as news. Liars could hide that others were ahead, although the anchor log had shown it. And
`/v1/stream` and `/v1/outcomes` did not always ask whether the validator was up to date.

**Fix.** A state that is over 1.5 s old reads as `behind`, and so does the next 1.5 s. After a silence, a peer counts only once it
has echoed a later ping. A verified header beyond the next batch also means `behind`. Without a quorum, a validator speaks of the
chain's end only if it is level with the anchor log and with f peers,
since the log alone may be as cut off as it is. Batches that it holds stay readable throughout.

**Cost.** Reads of "latest" and "pending" are refused for 1.5 s after a stall, for a round trip after a cut, and for as long as
there is neither a quorum nor an anchor log.
A very slow disk counts as such a stall after each batch. With syncs of 300 ms no request for `latest` or `/readyz` was refused, with
500 ms about a tenth were, and with 1 s about three tenths.

**Test.** `nor_do_they_make_a_validator_believe_that_it_is_up_to_date` and
`a_validator_that_has_seen_a_later_header_is_behind_whatever_its_peers_say`, in `crates/protocol/tests/eras/histories.rs`; all of
`crates/node/src/api/tests/behind.rs`; `a_validator_that_wakes_from_a_long_pause_does_not_answer_from_before_it`, in
`crates/tidemark/tests/disks/away.rs`.
