# An idle mesh sat on a burst until the cutoff

**Status:** fixed.  **Found by:** a tester on real processes, and a review.

**How it showed.** One of four validators got 12,000 votes 1.9 s before the cutoff. It answered some at once, and then none until the cutoff. Often 40% were late.

**Cause.** Near the cutoff, peers accept at most half a lead beyond the last certificate shown. Only a later parcel shows one, and a quiet lane packed none.
A small mesh also packed single parcels of 3,900, of which peers accept none if one liar denies having stored it.

**Fix.** When peers may be waiting for a certificate, the next parcel shows it. If there is nothing to pack, it is [sent by itself](quiet-lane-without-quota.md). And near the cutoff, no parcel but the closing ones is larger than peers accept in spite of f liars.
The same bursts are now all counted, within 0.5 s.

Packing only as much as peers surely accept had been tried before, and made honest votes late.

**Cost.** A few more certificates are sent and checked near the cutoff.

**Test.** `a_lane_that_falls_quiet_near_the_cutoff_still_shows_the_certificates_that_its_tail_needs` and
`no_parcel_near_the_cutoff_is_more_than_peers_accept_while_a_liar_denies_having_it`, in `crates/protocol/src/epoch/tests/leftovers.rs`.
