# A liar could break its own receipt in a rescue, if the one disk that kept it signed but did not start

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator gave a receipt, and all disks but one were then lost. It gave the anchor log another parcel for the same
place in its lane. The good disk signed the rescue, and did not start with the rest. The receipt was broken.

**Cause.** The log kept one branch of each lane, the first that it was given, and nothing shows which branch has the receipt.
Keeping several would not have helped by itself, since the log took parcels from anyone, and the liar could fill any number of places.

**Fix.** A signer now signs for each chain that it leaves, which we call its *deposit*. The log keeps one for each validator in each lane,
and only ever lengthens it. So a stranger has no place there, and a liar has only its own. Validators fetch every deposit. They check a branch
that is not their own, and list it as a rival, just as if its keeper were running and had reported it.

It all stays bounded:

- The log stores a parcel once. Only one branch of a lane can get certificates, so a lane costs it one full lane and n leads at the most.
- A validator ignores the rivals that a forker has left. And a keeper counts for one branch of a lane, by its report or by its deposit.
  An absent keeper is one of the f faults, so a digest has no more rivals from faulty keepers than [peers will fetch](forks-crowd-out-a-receipt.md).
- Downloads come a megabyte at a time, and only the log's silence ends them. So liars' long lanes cannot use up the time of the others.

**Cost.** The log's routes for parcels have changed, and the write-ahead log has a new kind of record. Liars can make a start after a rescue
slower: it downloads all that they have left, and checks up to a lead of signatures for each rival, on one thread.

A validator lists such a rival only if it got it from the log itself, when it signed or when it started. The receipt is safe if more than f
honest validators did, since a batch cannot leave out all their digests. `rescue submit` [now makes sure of that](one-copy-is-not-enough-in-a-rescue.md).

**Test.** `and_although_the_lanes_owner_gave_the_log_a_rival_first` and the test after it, in `crates/tidemark/tests/disks/rescue.rs`.
`a_branch_that_a_signer_left_with_the_log_is_listed_as_far_as_it_is_valid`, in `crates/protocol/tests/eras/aftermath.rs`.
