# A counted vote, sent again, was refused for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Votes were counted in the last epoch before a change of the registry, and sent again just after, as if the reply had been lost.
Every validator answered `retired`, `not_assigned`, `bad_signature` or `unbundle`, so the client never got its receipt.

**Cause.** The desk screened by the present registry, and looked in the batches and parcels only afterwards. A submitter in debt was refused in the same way.

**Fix.** A claim that a recent batch lists, or an open parcel holds, is let in whatever the screening says, but is never packed again. Its signature is still checked, against the submitter's former keys too.
Answering straight from the batch would have been shorter, but would have given a forgery a receipt.

A refusal for an epoch that is not open here was also final while a peer was one batch ahead, or while that epoch's registry was still being fetched. It is now `recovering`.

**Cost.** A forged repeat of a listed claim is checked once for each of its submitter's former keys, up to eight.

**Test.** `a_vote_that_the_mesh_has_gets_its_receipt_again_after_its_key_is_replaced`, in `crates/protocol/tests/eras/refusals.rs`.
