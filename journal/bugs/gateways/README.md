# A gateway differed from its validator

Most of these were a validator's rule that was written a second time. [The design](../../gateway-limits.md) says what replaced the copies.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [A gateway gave an old receipt for a vote that a batch listed](acked-receipt-for-a-listed-vote.md) | an independent check of clients' records |
| [Followers who were catching up evicted each other at a gateway](catching-up-followers-evict.md) | an independent stress test |
| [Clients stayed with a gateway that had lost its validator](clients-stay-with-a-cut-off-gateway.md) | an independent test of the guides |
| [No compressed reply through a gateway ever ended](compressed-replies-never-end.md) | an independent test of the guides |
| [Each reply grew its connection](dates-grow-connections.md) | a design review |
| [A name's dead first address made a timely vote late](dead-first-address-makes-votes-late.md) | an independent test of the guides |
| [Unread downloads stalled a gateway's streams](downloads-stall-the-streams.md) | an independent stress test |
| [A gateway answered `HEAD` with a length of zero](head-has-no-length.md) | an independent test of the guides |
| [Junk kept other clients' early and late votes out of a gateway](junk-keeps-out-votes.md) | an independent stress test |
| [A gateway could not start on a genesis of over 256 MiB](large-genesis-stops-the-start.md) | an independent stress test |
| [A gateway took early and late votes for waste](late-votes-pass-for-waste.md) | a design review |
| [Clients that named their crowds made a healthy validator's gateway say `recovering`](named-crowds-overflow.md) | a design review |
| [A gateway in front of an observer looked healthy](observer-passes-for-a-validator.md) | an independent test of the guides |
| [One reader stalled a gateway's other readers](one-reader-stalls-the-others.md) | an independent stress test |
| [A waiting gateway logged only its first failure](only-the-first-failure-is-logged.md) | an independent test of the guides |
| [A gateway shared a port with itself](port-shared-with-itself.md) | an independent test of the guides |
| [Through a gateway, a request queued for twice the wait that it stated](request-queues-past-its-wait.md) | an independent stress test |
| [A gateway shut out requests that state no wait](simple-clients-are-shut-out.md) | a design review |
| [A stranger could take 1.2 GB of a gateway](strangers-take-a-gigabyte.md) | an independent stress test |
| [At a gateway, a stray item had a genuine vote refused for good](stray-item-spoils-a-lone-vote.md) | an independent check of clients' records |
| [A gateway refused a stream as `not_final`](stream-refused-as-not-final.md) | an independent check of clients' records |
| [Without its validator, a gateway held votes for minutes](votes-held-for-minutes.md) | an independent stress test, and a design review |
| [Vouchers followed a validator's wrong clock](vouchers-follow-a-wrong-clock.md) | an independent test of the guides |
| [One stranger's waits ended all of a gateway's streams](waits-end-the-streams.md) | an independent stress test |
| [Strangers' offers filled a gateway's queue for redemptions and amendments](strangers-offers-shut-a-gateways-amendments.md) | an independent test of gateways |
