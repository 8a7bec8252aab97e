# Strangers' offers filled a gateway's queue for redemptions and amendments

**Status:** fixed.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** 150 addresses with no key each kept one empty `POST /v1/wanted` open at a gateway. Others' redemptions waited 5 s, and most got `busy`. An amendment got through, in 8 s where it had taken 2. A validator under the same load answered at once.

**Cause.** In `crates/gateway/src/reads.rs`, all those routes shared the 32 turns of `errands`. An offer kept its turn while it waited in the validator's own queue for offers, which passed ten a second.

**Fix.** [Offers are gone](../history/one-stranger-holds-validators-at-voting.md). Redemptions could have kept amendments out in the same way, so each now has a queue of its own, and any other request waits with the reads.

**Test.** `tests/known/run strangers-offers-shut-a-gateways-amendments`.
