# A stranger could keep an observer's copy from a validator until the entries were given up

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator dropped, in silence, any offer of old batches that came while it checked another. So a stranger who kept
it checking could have every honest offer dropped, and a crowd could have them refused as `busy`. And only 64 holes are published as wanted,
but entries were given up in the others too.

**Cause.** The wait before giving up counted only offers that had been checked, and took every hole for published.

**Fix.** An offer's turn lasts until its check ends, and turns are shared fairly. An offer that is turned away puts off the giving up,
for half an hour at most. A hole's entries are given up only after it has been published for the full wait.

**Cost.** Fewer than ten offers a second are taken if they are slow to check.

**Test.** `an_offer_waits_until_the_one_before_it_has_been_checked`, in `crates/node/src/api/tests/wanted.rs`, and
`no_entries_are_given_up_before_they_have_been_published_as_wanted`, in `crates/protocol/src/follower/tests/holes.rs`.
