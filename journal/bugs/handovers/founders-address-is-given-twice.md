# An amendment could give a validator a founder's address

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `amend draft`, `sign` and `submit` all took it, and clients then lost one validator's API.

**Cause.** The check that addresses differ (a08744bc) looked only at the council, which has none for a founder that never moved.

**Fix.** It also looks at the URLs in `mesh.json` or the proposal, and at the peers in the signer's settings or the proposal.

**Cost.** None.

**Test.** `no_validator_is_given_the_address_of_a_founder_that_stays`.
