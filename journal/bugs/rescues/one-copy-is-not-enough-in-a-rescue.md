# A rescue broke a receipt that a signer kept, if that signer stayed away, the anchor log failed, and too few had a copy

**Status:** fixed.  **Found by:** a review.

**How it showed.** The one good disk signed last. Another signer said in its file that it had a copy, which was a lie, and `rescue submit`
took the files. The log lost its parcels, the rest started without the good disk, and its receipt was broken.

An honest copy was not enough either, if the lane's owner had forked it. One that holds the branch only as a
[rival](rival-parcel-at-the-log.md) lists it but does not report it, and a batch can leave out f digests.

**Cause.** `rescue submit` asked for [one copy](last-signers-parcels.md), and had only its holder's word for it. With
`--without-the-rest` it asked for none.

**Fix.** It asks that a quorum of that epoch's committee holds each parcel that a signer has left, and names those who must sign again.
At most f of them lie or stay away. So more than f honest digests list the parcel, on whichever branch, and every batch has one of those.
That needs neither the log nor any timing. A file counts once, and only for a member of that committee.

`--without-the-rest` no longer skips this. But a liar can name a parcel that nobody has, or deny its copies when only a quorum has signed. So there is
a flag of its own, `--without-copies`, for when everyone has signed again. By then each honest signer has every honest signer's parcels.

**What else was considered.** The files could carry the parcels, but `rescue submit` can give them only to the log, since the validators are stopped.
Validators could wait for the log's parcels, but one lost disk at the log would then stop the rescued mesh.

**Cost.** Some operators may have to sign twice. That happens if a good disk has a parcel that the earlier signers lack, and too few sign after it to make a quorum.
With four validators and the good disks first, it never does. During a change of committee a signer's file has one more field.

**What is left.** The log does not make this check, since the lists in a signer's file are not signed. So a liar that collects the files can post the rescue itself, and skip it.
By reading, a receipt then breaks only if, besides the loss of more than f disks, the log's deposits are lost or out of reach, and the signers that hold the parcel do not start with the rest.
[The log has since learned to count the copies](collector-skips-the-check-of-copies.md).

**Test.** `a_receipt_is_honoured_although_the_one_signer_that_says_it_has_a_copy_lies`, and for the fork
`a_rescue_waits_until_more_than_f_others_have_copied_the_branch_of_a_forked_lane`, in `crates/tidemark/tests/disks/rescue.rs`.
