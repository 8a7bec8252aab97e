# A quorum that went back to its backups signed second batches for anchored epochs

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** All four data folders were put back to one moment. The validators were ready in seconds and made a second
history, although the log was up and held the first.

**Cause.** Only peers could tell a validator that its disk was old, and they all agreed.

**Fix.** Each seat is given a `Horizon`: the key folder's record of how far the chain was final, and the log's highest
verified header. It takes no part while it lacks what the key folder records, or while the log is two agreements ahead or
contradicts its chain. The log may be one ahead, because a liar can anchor a batch that the honest validators have yet to
finish. For that epoch a seat signs only the log's batch. After a start the log is given a moment to answer. If the key
folders are old too and the log is out of reach, nothing that the validators can reach shows the later batches.
They then stop as soon as the log shows them a rival, so that they give no more receipts that can never be anchored.

**Cost.** With the log down, a start takes half an epoch longer, and 3 s at most. The restored mesh takes no part until it
is rescued.

**Test.** `they_make_no_rival_of_an_anchored_batch_although_their_key_folders_are_old_too` and its neighbours, in
`crates/protocol/tests/eras/backups.rs`, and `a_mesh_that_goes_back_to_its_backups_makes_no_rival_and_can_be_rescued`, in
`crates/tidemark/tests/disks/logs.rs`.
