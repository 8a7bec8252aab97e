# A rescue can break a receipt that a signer kept, if that signer stays away, the anchor log fails, and too few have a copy

**Status:** open.  **Found by:** a review.

**How it showed.** The one good disk signed last. Another signer said in its file that it had a copy, which was a lie, and `rescue submit`
took the files. The log lost its parcels, the rest started without the good disk, and its receipt was broken.

It takes all three of these:

1. No honest validator whose own disk kept the parcel starts with the rest.
2. When the rest start, the log is down, or has lost or damaged the parcel.
3. Every signer that copied the parcel from the log lies or stays away. Or the lane's owner has forked it, and no more than f honest
   validators that start with the rest have a copy. One that holds the branch only as a [rival](bug-rival-parcel-at-the-log.md) lists it
   but does not report it, and a batch can leave out f digests. The test does not show this second form.

**Cause.** `rescue submit` asks for [one copy](bug-last-signers-parcels.md), and has only its holder's word for it.

**What was tried.** Asking for one copy, which the test defeats. Validators cannot wait for the parcel instead, since a liar may sign for one
that nobody has.

**What is left to try.** Ask that a quorum holds each parcel. The absent signer is one of the f faults, so more than f of the rest would be
honest and running. Most rescues would then need a second round of signatures, and any one liar can still force `--without-the-rest`.

**Until then,** have every operator sign once more after the last good disk has, and start the good disks first.

**Test.** `a_receipt_is_honoured_although_the_one_signer_that_says_it_has_a_copy_lies`, in `crates/tidemark/tests/disks/rescue.rs`, is expected to fail.
