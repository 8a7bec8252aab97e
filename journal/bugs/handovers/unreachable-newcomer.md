# A newcomer whose address was wrong could not be reached, and two such stopped the mesh

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two newcomers joined four validators, with wrong ports in `amend draft --address`. Every command
succeeded, and then all six stayed `starting`. Nothing was lost. A validator that moved without an amendment was cut off likewise.

**Cause.** Of each pair, only the validator with the lower number called the other.

**Fix.** While a link is not live, the other one *knocks*: it calls from its own port, at the address that it has for its peer, and
proves its key. The peer calls back to where the knock came from, and warns its operator. If both ends simply dialled, they could
choose different connections. A second process with the key may get a link by knocking, but gives it up, and is told so, when one at the
given address knocks. A link now needs only one of its two addresses to be right. [If both are wrong](../stalls/both-addresses-wrong.md), it stays down.

**Cost.** About one handshake a second on each link that is down. With a wrong address, a link takes up to five seconds to come back, and not one.
To cut a link by `[peers]`, change the line at both ends.

**Test.** `a_newcomer_whose_address_is_wrong_is_refused_or_found`, in `crates/tidemark/tests/operators/mistakes.rs`, and
`a_peer_that_moves_without_telling_anyone_is_found` and the two after it, in `crates/node/src/peers/tests.rs`.
