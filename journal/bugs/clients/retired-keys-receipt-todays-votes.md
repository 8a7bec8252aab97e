# A retired committee's keys gave receipts for today's votes

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** One liar in office, with a quorum of the founders' keys, answered each vote with a parcel of one of the founders' epochs. The command, fleets, Python and TypeScript all took the receipt and stopped sending: 20 of 80 votes were lost. `verify` then called the honest mesh broken.

**Cause.** The epoch of what is signed chooses the signers, and nothing compared it with the vote's own.

**Fix.** Nothing that is signed for an epoch counts for a vote of a later one. That holds for both kinds of receipt, for the rows of a statement, and for the last proof of a redeemed vote, which had the same gap.
TypeScript also checks that a retired committee's header is the real one before it takes a `listed` receipt or a project's name from it.

**Cost.** None. No honest validator signs such a thing.

**Test.** `retired_keys_sign_nothing_about_a_vote_of_a_later_epoch` and `a_vote_goes_on_past_a_receipt_for_an_epoch_before_its_own`, the vectors of redemptions, and the tests that name retired keys in TypeScript's `eras.test.ts` and `outcomes.test.ts`.
