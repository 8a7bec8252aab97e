# At a gateway, a stray item had a genuine vote refused for good

**Status:** fixed.  **Found by:** an independent check of clients' records.

**How it showed.** A vote that was signed alone got `bad_signature` if the next item copied its signature. The validator gave it a receipt.

**Cause.** The gateway had its own check, which lacked the second look at each member alone.

**Fix.** It calls the validator's check, and passes on any bundle in which a member holds.

**Cost.** A forged bundle costs a gateway one more check for each member, as it does a validator.

**Test.** `a_stray_item_that_copies_a_lone_votes_signature_does_not_make_it_a_forgery`, `a_gateway_gives_any_mix_of_votes_the_verdicts_that_its_validator_does`.
