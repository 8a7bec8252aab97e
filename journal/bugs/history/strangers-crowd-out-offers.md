# A stranger could keep an observer's copy from a validator until the entries were given up

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator dropped, in silence, any offer of old batches that came while it checked another. So a stranger who kept
it checking could have every honest offer dropped, and a crowd could have them refused as `busy`.

**Cause.** The wait before giving up counted only offers that had been checked.

**Fix.** An offer's turn lasts until its check ends, and turns are shared fairly. An offer that is turned away puts off the giving up,
at first [for half an hour at most](flood-outlasts-the-wait-for-entries.md). A hole's entries are also given up only once it is among the 64 that are published as wanted.
That matters only if 64 newer holes cannot be filled at all, as in `no_entries_are_given_up_before_they_have_been_published_as_wanted`.

**Cost.** Fewer than ten offers a second are taken if they are slow to check.

**Test.** `an_offer_waits_until_the_one_before_it_has_been_checked`, in `crates/node/src/api/tests/wanted.rs`, and
`an_offer_that_is_under_way_puts_off_the_giving_up_of_entries_but_not_for_ever`, in `crates/protocol/src/follower/tests/holes.rs`.

Offers, and their tests, were [later removed](one-stranger-holds-validators-at-voting.md).
