# After a rescue, every check passed while one disk had the only entries

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Three of four disks were lost. After the rescue those three said `voting`, and `tidemark status`
exited with 0. The fourth disk was replaced, and none of 66 receipted votes could be proved.

**Cause.** Only a validator that has sat out says `recovering` for scarce batches, and a rescue skips that. The command
counted only who gave receipts.

**Fix.** `tidemark status`, which is the guide's check before a disk is replaced, exits with 3 while at most f
validators have the whole history.

**What was weighed.** Rescued disks could say `recovering`. But they are most of the mesh, so a load balancer would then
route to nobody for as long as one operator stays away.

**Cost.** `/readyz` [was left for later](readyz-hides-the-last-copy.md). A script that wants only a quorum must
accept status 3.

**Test.** `the_status_does_not_pass_while_one_absent_disk_has_the_only_entries`, in
`crates/tidemark/tests/disks/last_copies.rs`.
