# After one validator's pause and another's restart, the mesh stayed stopped for an eighth of the pause

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** A pause of 800 s was followed by 102 s without a batch, in about half of the runs.

**Cause.** QUIC took an acknowledgement that had waited in the socket for a round trip as long as the pause. A connection counted
as dead only after a round trip of silence, and a dead one brings no better measurement.

**Fix.** At most 2 s is allowed for that round trip.

**Cost.** On a path that is slower than that, needless calls are made, while the old connection is kept.

**Test.** `a_validator_that_wakes_from_a_long_pause_soon_calls_a_peer_that_was_restarted_meanwhile`, in
`crates/node/src/peers/tests.rs`.
