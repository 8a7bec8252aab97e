# One liar can make a validator that is cut off together with the anchor log deny final batches

**Status:** fixed.  **Found by:** a review.

**How it showed.** One of four validators and the anchor log were cut off from two others, which made batches with a liar. The liar told
the first that it had none of those. The first said `no_quorum`, but also `not_final` of those batches. Nothing is lost.

**Cause.** A validator without a quorum answers if the log and f peers [have no later batch](log-on-the-minoritys-side.md). Those
f + 1 validators have only one in common with a quorum, and that one may lie.

**What was tried.** [Peers that may have lost their disks](empty-peer-shows-a-pause.md) no longer count. No count can stop a liar: the
validator hears exactly the same as if the two had crashed and the liar were honest. So it would have to refuse "latest" and "pending" in every
outage. We once tried that. It stops readers and observers in each ordinary outage, and the tests in `crates/tidemark/tests/disks/outage.rs` forbade it.

**Fix.** Those tests were wrong: an outage may cost time, and never a right answer. A validator with no quorum [denies nothing](../../freshness.md), marks its last
batch as unconfirmed, and still serves its batches by number. The two tests now check that.

**Test.** `a_liar_cannot_show_a_validator_that_is_cut_off_with_the_log_that_the_mesh_has_paused`, in `crates/protocol/tests/eras/histories.rs`.
