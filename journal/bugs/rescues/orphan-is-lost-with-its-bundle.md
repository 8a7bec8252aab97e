# After a rescue, a receipted vote on an intact disk was lost with its bundle

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** A fleet bundled a vote for a founding project with one for a new project. A rescue gave up the batch that had added the new one.
The intact disk returned within the late window, and the first vote still ended `absent`.

**Cause.** `seats/orphans.rs` drops a bundle that is refused for good, and nobody can sign its claims apart.

**Fix.** The rescue no longer undoes the project. A receipt for it needs acks from a quorum that holds the batch which added it, and
[they hold that in their key folders](../../held-batches.md). That page gives the cost.

**Fix for the last resort.** Such an epoch is now [given up](../../given-up-epochs.md), so the disk's votes are redeemed. Redeeming names single claims in digests, so it checks the whole bundle's signature, and takes the claims that the kept registry allows.
No parcel needs a new rule. The vote for the undone project is still lost, since its number may be another project's by now.

**What was tried first.** `b59cc06d`, on the branch `attempt/late-orphans`, lets a parcel carry such a bundle with the disallowed claim *struck*. That claim serves only to check the signature, and
has no receipt and no entry. It works: `version_2_lists_what_the_registry_allows_of_an_orphaned_bundle` passes there. It was not kept, for three reasons.

- A released validator takes such a parcel for a forgery. So it needs a new version of the protocol, which no network has until its operators vote for it, or a new format, which ends upgrades by a rolling restart.
- It takes part of a bundle, and we promise the whole or nothing.
- The struck vote had a receipt too. Listing it would break the promise that only allowed votes are listed.

Two cures need no new rule for parcels, and were not built. Applying the lost amendment again would ignore its expiry, on which a registrar relies. Answering `unbundle` while an amendment
is not anchored would refuse honest bundles whenever the log is down, and would not bind a lying validator.

**Test.** `and_so_is_one_whose_other_project_was_added_while_the_log_was_down`, in `crates/protocol/tests/eras/orphans.rs`, and `tests/known/run orphan-is-lost-with-its-bundle` on real processes.
`an_orphan_is_listed_although_the_rescue_undid_another_project_of_its_bundle` also loses the key folders' copies, and in `a_disks_vote_is_redeemed_although_a_lost_amendment_allowed_the_rest_of_its_bundle` the disk returns much later.
