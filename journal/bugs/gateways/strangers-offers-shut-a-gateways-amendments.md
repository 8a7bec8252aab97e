# Strangers' offers fill a gateway's queue for redemptions and amendments

**Status:** open.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** 150 addresses with no key each kept one empty `POST /v1/wanted` open at a gateway. Others' redemptions waited 5 s, and most got `busy`. An amendment got through, in 8 s where it had taken 2. A validator under the same load answered at once.

**Cause.** In `crates/gateway/src/reads.rs`, all those routes share the 32 turns of `errands`. An offer keeps its turn while it waits in the validator's own queue for offers, which passes ten a second.

**What could close it.** Give offers a queue of their own at the gateway. We have not built this.

**Test.** `tests/known/run strangers-offers-shut-a-gateways-amendments` is expected to fail. CI does not run it.
