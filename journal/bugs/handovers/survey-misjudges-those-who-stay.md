# The validators' check of the next committee misjudged those who stay

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With two of seven benched, a change to six was never applied, although all six held their new shares. And with no `directory`, a founder
without its new share counted as ready, so the mesh handed over to a committee with no quorum.

**Cause.** [That check](stranger-submits-held-back-handover.md), in 4225b657, reported only who was absent. So it asked for heartbeats even from one that had answered as ready,
and took them as enough from one that had not answered.

**Fix.** The survey reports who is ready. One that gave no status counts only if it has signed the amendment, which it does only with its share, and is serving as a peer.

**Cost.** Without `directory`, a founder that is benched, or whose signature the stored copy lacks, does not count. The log says so.
An amendment that was held back [kept out any other](held-back-amendment-blocks.md).

**Test.** `a_founder_that_cannot_be_asked_and_has_not_signed_is_not_taken_to_have_its_share`, and the rule's own in `crates/protocol/src/amendments/successors.rs`.
