# Validators on old backups fetched the batches they lacked, voted again, and broke a receipt

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four data folders were put back from backups. The third validator had been down when those were made, so it
remembered no later position of theirs, but it had the newer batches. The two fetched those, said `ready`, and finished an open epoch
without a parcel that they had acked.

**Cause.** A key folder that was ahead of the archive [held a validator back](quorum-from-backups.md) only until it had caught up. But
it proves that the disk is old, and so that the validator has forgotten its acks and votes too.

**Fix.** Such a validator counts as having forgotten, and writes that down before it fetches anything. So that a start with no volume
mounted cannot make the real disk seem old, only a disk on which a seat has started raises the key folder's record.

**Cost.** More than f restored validators say `recovering`, not `behind`, and need their newer disks or a rescue even if the batches can be had.

**Test.** `two_that_go_back_to_backups_do_not_vote_again_although_they_can_fetch_the_batches_they_lack` and the two after it, in
`crates/protocol/tests/eras/backups.rs`.
