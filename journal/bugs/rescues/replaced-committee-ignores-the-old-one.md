# A committee that a rescue had replaced went on giving receipts, although it could reach the rescued mesh

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** A handover to four newcomers never reached the log, and the old committee rescued the mesh. The newcomers could
reach its APIs but not the log, and gave void receipts for as long as that lasted.

**Cause.** A validator that votes asked only the log for news. And it ignored a rescue that would drop its era, since a thief of the old
committee's keys could have signed that.

**Fix.** Until it has seen its handover anchored, a validator also asks the other servers that it knows. If one shows a rescue by the
committee before its own, and a batch signed since, it keeps its era but stops, and says `behind` until the log answers.
One that [hears neither](replaced-committee-gives-void-receipts.md) still cannot know.

**Cost.** Someone with a quorum of the last committee's keys can pause a validator while the log is down, if it has never seen its handover
anchored with this data folder. The first version forgot that at each start, so such keys could pause a mesh years later.

**Test.** `it_stops_once_it_hears_that_the_old_committee_has_gone_on` and the two tests after it, in `crates/protocol/tests/eras/aftermath.rs`.
