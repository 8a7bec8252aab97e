# A request could queue 400 ms past its wait

**Status:** fixed.  **Found by:** a review of the documents.

**How it showed.** A request that would wait 1 s was still in the room after 1.2 s, if the queue was longer than had been foretold.

**Cause.** The desk kept one deadline, the earlier of the wait and the cutoff, and allowed 400 ms more. Without that slack, a simulated rush had 10 votes refused.
In a rush a lane closes a little after its cutoff, and the desk refused votes that it was about to pack.

**Fix.** The two are kept apart, and neither has any slack. Each beat first takes all that it can, and then refuses those that are left and whose wait is over. So a request with no wait at all is still served if there is no queue.
A vote that has left the room is held to its cutoff from the beat after our lane has closed.

**Cost.** In an overload, a vote that would have been packed within those 400 ms gets `busy`, and its client must ask again.

**Tests.** `a_request_leaves_the_room_at_the_first_beat_after_its_wait` and `a_request_that_states_no_wait_leaves_the_room_when_the_default_is_over`, in `crates/protocol/src/epoch/tests/room.rs`.
`a_vote_that_the_lane_has_no_room_for_is_refused_soon_after_its_wait_or_its_cutoff`, in `leftovers.rs` beside it. The last two used to require the slack.
