# One vote at a validator's own port hides its dead gateways for good

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** All the published gateways were killed, and each validator then took one vote at its own port. In the next epoch 20 keys found no gateway. It was calm, and published one dissenter's hash as "1 of 1".
Without those first votes the result was withheld. It takes a voter that can reach the validators' own ports.

**The promises.** D105 and D122.

**Cause.** `Account::note_receipts` clears `deserted_since` at any receipt, and only a gateway that reports and stops again can set it. The public URL is then no longer tried.

**Fix.** A validator with gateways calls its public URL until that has taken a call. If it then takes none, no vote ends the sign. A vote still does at a validator that has never got through, since it may be unable to reach its own URL.
Our first fix asked for a gateway's reply, and the script still failed: its gateways have a certificate that the validator does not trust.

**What is left.** One vote at its own port still hides the loss from a validator that has started since, or whose URL is a load balancer that goes on taking calls. [A note on disk](unpublished-gateways-are-not-missed.md) would close the first.

**Test.** `tests/known/run one-direct-vote-hides-dead-gateways`, and `the_loss_of_the_last_gateway_shows_soon_and_outlasts_a_vote_if_it_was_published`.

**Two more, which an independent test of these fixes found.** A second, unpublished gateway hid the death of the published ones, so a calm epoch signed 1 of 1 against 20.
And the pause of a gateway that served only readers stopped every epoch, although the published URLs were the validators' own. That one came in with [the fix for paused gateways](paused-gateways-trouble-no-epoch.md).
The public URL now decides both: it is tried when any gateway stops, and while all are silent. `another_gateway_hides_no_loss_at_the_public_url_and_its_own_silence_stops_nothing` shows it, and so do the scripts `side-gateway-hides-dead-gateways` and `unused-gateways-stop-every-epoch`.

**And two more.** A proxy that says 404 once its gateway is gone passed for a way in, so only a success counts now (`proxys-404-hides-dead-gateways`).
And a validator with no gateway that could not reach its own URL counted as down until a vote came to it, which stopped every epoch of a small network. What it only guesses at its start is now the sign `NoDoor`, which strains, as before (`unreachable-own-url-stops-every-epoch`).
