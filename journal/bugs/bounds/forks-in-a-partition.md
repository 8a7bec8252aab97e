# Liars' forks in a partition made resuming take over two minutes

**Status:** fixed.  **Found by:** a review.

**How it showed.** While a partition kept three epochs open, liars gave each honest validator digests that listed new forks. After the
healing the mesh took 138 s to resume. The promise is 24 s.

**Cause.** An honest pick could list any digest that its owner held, and everyone then had to fetch every fork in every pick.

**Fix.** Each validator vouches for one digest of each owner. A pick lists a fork only if a quorum vouch for its digest, and a fork is fetched
only for a digest that is backed. [subset.md](../../../docs/subset.md#forks-and-vouching) has the rules and the proof. Resuming takes 0.5 to 8 s.
The same test with 25 validators resumes in 0.45 s. It needs 4.5 GB, so it runs only by hand.

The first version of this fix could halt the mesh for good, and 6,200 seeds did not notice. A holder is asked for only n tips at a time, and
liars used up that room with tips that were never to be fetched. Such tips now take no room.

**Cost.** One new message between validators, `Vouch`. In an epoch with a fork, the picks may wait for one more heartbeat.

**Test.** `epochs_resume_in_time_although_each_liars_digest_listed_new_forks`, in `crates/protocol/tests/stalls/forks.rs`. For the halt,
`picks_that_are_never_delivered_do_not_keep_one_of_seven_from_the_winning_picks_fork`, in `decoys.rs` beside it.
