# A validator that woke into an outage held submissions instead of refusing them

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** It was paused, and its peers died or were cut off meanwhile. After it woke, it listed them as reachable for
nearly as long as the pause had been.

**Cause.** Heartbeats that had waited out the pause were taken for measurements of the round trip, and a peer may be silent for
two round trips.

**Fix.** An echo of a ping from before our own pause, or from before the end of that peer's silence, measures nothing.

**Cost.** After a silence, the round trip is measured one round trip later.

**Test.** `heartbeats_that_waited_out_our_own_pause_do_not_keep_their_silent_senders_reachable`, in
`crates/protocol/src/peers/mod.rs`.
On real processes: `a_validator_that_wakes_into_an_outage_refuses_submissions`, in `crates/tidemark/tests/disks/returns.rs`.
