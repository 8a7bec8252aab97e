# Two validators that each have a wrong address for the other never connect

**Status:** fixed.  **Found by:** a review.

**How it showed.** An amendment gives wrong addresses for two newcomers. Each reaches every other validator, but the link between
them stays down. If so many addresses are wrong that a newcomer reaches no quorum, the mesh stops until they are corrected.

**Cause.** [A knock](../handovers/unreachable-newcomer.md) needs one right address.

**Fix.** A validator that cannot reach a peer at its amendment's address asks those that it is linked with where their links lead, and takes the answer for a knock.
A line under `[peers]` still decides where calls go, so nobody is asked about such a peer.

**Cost.** A liar can have a few packets, every few seconds, sent to a public address of its choice. A committee in which no address is right still needs lines under `[peers]`.

**Test.** `two_peers_whose_addresses_are_both_wrong_find_each_other_through_a_third`, in `crates/node/src/peers/tests.rs`.
