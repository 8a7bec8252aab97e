# Two validators that each have a wrong address for the other never connect

**Status:** open.  **Found by:** a review.

**How it showed.** An amendment gives wrong addresses for two newcomers. Each reaches every other validator, but the link between
them stays down. If so many addresses are wrong that a newcomer reaches no quorum, the mesh stops until they are corrected.

**Cause.** [A knock](../handovers/unreachable-newcomer.md) needs one right address.

**What was tried.** Knocks, which mend every other link. Peers could pass on where they have found a validator, but a line under
`[peers]` is meant to decide where calls go, and a liar could then send them anywhere. Nor would it help a committee that is all new.

**Cost.** One of the two operators must add the other's address under `[peers]`, and restart. Nothing is lost meanwhile.

**Test.** `two_peers_whose_addresses_are_both_wrong_find_each_other_through_a_third`, in `crates/node/src/peers/tests.rs`, is expected to fail.
