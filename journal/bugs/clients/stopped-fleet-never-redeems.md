# A fleet that voted no more after a rescue never handed in its receipts

**Status:** fixed.  **Found by:** a tester, on real processes.

**How it showed.** A fleet had receipts for an epoch that a rescue then finished without them. It kept running, or was started again, with no new votes and without `--wait`. Fourteen epochs later those votes were still `redeemable`.

**Cause.** The fleet [redeemed](../../redeeming.md) only for rescues that its client had heard of, and a client hears of one from a reply. This one sent no request. The test had given its fleet a client that already knew.

**Fix.** Once the late windows of all its votes have passed, a fleet asks the anchor log for its latest header each epoch, until the log has those votes' batches. No rescue can reopen them after that.

**Cost.** One request for each spell of silence, and one each epoch while the log is behind. A fleet that keeps voting sends none.

**Test.** `a_fleet_and_verify_have_their_lost_votes_listed_once`, in `crates/tidemark/tests/disks/redeemed.rs`.
