# An outage of all the gateways goes unseen if it lasts under 1.5 s

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** Every gateway was killed, and was back a second later. 20 keys tried them all meanwhile, and did not ask again. The epoch was calm, and published one dissenter's hash as "1 of 1". After 3 s without gateways it was withheld.

**The promises.** D105 and D122.

**Cause.** `Strain::last` treats `NoGateway` as a wait, which shows only after 1.5 s. But callers are refused from the first moment, and nothing keeps their votes.

**Fix.** The sign shows 0.4 s after the last report of a gateway that has hung up. At once would have been wrong behind a proxy that closes each connection, which an existing test showed. A lapse of under 1.5 s only strains the epoch, as the validator's own does.

**Test.** `tests/known/run brief-outage-of-gateways-goes-unseen`, and `the_loss_of_the_last_gateway_shows_soon_and_outlasts_a_vote_if_it_was_published`.
