# A test of floods on the peer port depended on the machine's speed

**Status:** fixed.  **Found by:** a review.

**How it showed.** `nor_does_a_newcomer_wait_behind_strangers` is expected to fail, but would pass if the flood were too slow to build a line. That was not seen.

**Cause.** The strangers run on the listener's own processors, and the test measured a place in a line by the clock.

**Fix.** It holds the line still while 80 strangers call around the newcomer, and counts those who are heard before it.

`a_flood_from_fewer_addresses_than_slots_costs_a_validator_no_introduction` also needs its processors: with three copies on one busy core, one lost an
introduction, because hundreds of the strangers' own handshakes piled up there. A cap on those hid that, but weakened the flood, so the test is as it was.

**Cost.** None. The system is as it was.

**Test.** Both are in `crates/node/src/peers/crowds.rs`.
