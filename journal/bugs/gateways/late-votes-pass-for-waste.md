# A gateway took early and late votes for waste

**Status:** fixed.  **Found by:** a design review.

**How it showed.** 47% of 24,000 genuine late votes got `busy` at a gateway, and none at its validator.

**Cause.** The gateway had its own rule for what is new, which knew only the epoch in progress.

**Fix.** It uses the validator's `Sightings`, for every epoch that the validator takes. Late votes go on other connections than timely ones, since a batch may list them already.

**Cost.** A late vote that another validator has had listed earns credit at a gateway, though it would not at the validator. The submitter's allowance bounds that.

**Test.** `a_genuine_claim_is_new_once_in_any_epoch_that_the_validator_takes`.
