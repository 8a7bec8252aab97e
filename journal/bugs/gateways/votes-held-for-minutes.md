# Without its validator, a gateway held votes for minutes

**Status:** fixed.  **Found by:** an independent stress test, and a design review.

**How it showed.** With the validator frozen or cut off, waiting votes were answered one every 8 s. The gateway still answered pings and handshakes, so a crowd's clients waited 6 s where they should have left after 3.

**Cause.** A forwarded request had no deadline, and each made its own attempt to connect in turn. The poll of `/livez` read silence as an empty queue.

**Fix.** The validator is *lost* after 15 polls, or 1.5 s, without a reply on any connection. Everything that waits for it then ends as `recovering`, and new votes are refused at once. A request with votes also ends a second after the validator's own deadline. See [the design](../../gateway-limits.md#when-the-validator-is-lost).

**Cost.** A validator that pauses for over 1.5 s loses its gateways' streams and waits, where direct ones would have gone on. A gateway cannot work across a link that stalls for that long.

**Test.** `a_gateway_ends_all_that_waits_for_a_frozen_validator_and_then_refuses_votes_whole`, `votes_that_a_live_validator_never_answers_are_refused_at_its_own_deadline`.
