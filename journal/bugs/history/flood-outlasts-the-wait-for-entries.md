# Strangers who kept an observer out for half an hour made a validator give up the entries that it had

**Status:** fixed.  **Found by:** a review.

**How it showed.** After a rescue, only an observer has the entries of some old batches. Strangers on many addresses keep the queue of
`/v1/wanted` full, so that its offers are refused as `busy`, or they push its uploads out with their own. After half an hour the validator
took those batches without their entries, for good. That is from reading the code, and from an existing test of the half hour. No run on real processes has shown it.

**Cause.** An offer that was [turned away](strangers-crowd-out-offers.md) counted like one that was only announced. Anyone can announce an offer, so the wait for
those has a limit. But one who announces and brings nothing has had his chance, and one who is turned away has not.

**Fix.** The wait begins again whenever an offer finds no turn, or an upload is dropped to make room. The validator warns of that in its log.

**Cost.** Strangers who keep crowding that route can keep a validator `voting`, with old batches missing, for as long as they like. So might some fifty
honest observers that all offer at once. Batches and receipts go on. The operator ends it by letting only known observers post there.

**Test.** `no_entries_are_given_up_for_as_long_as_offers_are_crowded_out`, in `crates/protocol/src/follower/tests/holes.rs`;
`an_offer_waits_until_the_one_before_it_has_been_checked` and `an_upload_that_is_dropped_to_make_room_counts_as_turned_away`, in
`crates/node/src/api/tests/wanted.rs`.

Offers, and their tests, were [later removed](one-stranger-holds-validators-at-voting.md).
