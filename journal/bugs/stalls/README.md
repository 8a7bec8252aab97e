# The mesh or its anchoring did not resume in time

Nothing tried again after an address, a clock or a link had changed, or trying took too long.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A barred validator said that it was ready, and refused everything for a day](barred-but-ready.md) | a tester on real processes |
| [Two validators that each have a wrong address for the other never connect](both-addresses-wrong.md) | a review |
| [After all clocks had been ahead together, validators said that they were ready and gave no receipts](clocks-ahead-together.md) | a tester on real processes |
| [After one validator's pause and another's restart, the mesh stayed stopped for an eighth of the pause](dead-connection-after-a-pause.md) | the outside check |
| [Anchoring stopped if the first address of the log's name was dead](dead-first-address.md) | a tester on real processes |
| [A mesh did not heal while DNS was down](dns-outage.md) | a review |
| [One lost reply stopped anchoring for a minute](lost-post-stops-anchoring.md) | a tester on real processes |
| [Anchoring stopped for as long as a moved log's old address kept its connections](moved-anchor-log.md) | a tester on real processes |
| [Without name servers, restarts stopped anchoring and then the mesh](names-are-forgotten-without-dns.md) | a review, and then a tester on real processes |
| [A backlog never got through a slow link to the anchor log](narrow-link-to-log.md) | a tester on real processes |
| [A batch that was computed while its validator was not serving was never signed](reduction-is-dropped.md) | a review |
| [Anchoring stopped if a batch took a few seconds to reach the log](slow-link-stops-anchoring.md) | a tester on real processes |
| [A batch whose upload took over a minute was never anchored](slow-upload-is-cut-at-a-minute.md) | a tester on real processes |
| [Two validators do not connect if each has a wrong line for the other under `[peers]` (not a bug)](wrong-peers-lines.md) | a review of an earlier fix |
| [Gaps went on after a long spell of slow agreements had ended](gaps-outlast-a-slow-spell.md) | reading the rule that opens epochs ahead |
| [Slow agreements starved most epochs](slow-agreements-starve-epochs.md) | scripted runs |
| [A mesh that was suspended took overdue votes for two seconds after it woke](suspended-mesh-takes-overdue-votes.md) | the simulator |
