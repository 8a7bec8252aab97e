# One vote at a validator's own port hides its dead gateways for good

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** All the published gateways were killed, and each validator then took one vote at its own port. In the next epoch 20 keys found no gateway. It was calm, and published one dissenter's hash as "1 of 1".
Without those first votes the result was withheld. It takes a voter that can reach the validators' own ports.

**The promises.** D105 and D122.

**Cause.** `Account::note_receipts` clears `deserted_since` at any receipt, and only a gateway that reports and stops again can set it. The public URL is then no longer tried.

**Fix.** A validator with gateways calls its public URL until that answers. If a gateway does, only the URL, or a gateway's report, ends the sign. A vote still ends it at a validator that has never reached a gateway there, since it may be unable to reach its own URL.

**What is left.** A validator that starts while its gateways are dead has not reached them, so one vote at its own port still hides their loss. [The same note on disk](unpublished-gateways-are-not-missed.md) would close both.

**Test.** `tests/known/run one-direct-vote-hides-dead-gateways`, and `the_loss_of_the_last_gateway_shows_soon_and_outlasts_a_vote_if_it_was_published`.
