# A request can queue 400 ms past its wait

**Status:** open.  **Found by:** a review of the documents.

**How it showed.** A request that will wait 1 s is still in the room after 1.2 s, if the queue is longer than was foretold.

**Cause.** The desk allows 400 ms more. A request with no wait at all must still reach a beat and have its signature checked, and the desk does not tell that time from queueing.
Without that slack at the cutoff, a simulated rush had 10 votes refused. We have not tried to separate the two.

**Test.** `a_request_leaves_the_room_at_the_first_beat_after_its_wait`, in `crates/protocol/src/epoch/tests/room.rs`, is an expected failure.
