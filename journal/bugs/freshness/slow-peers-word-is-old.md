# A validator with slow links to its peers denied anchored batches

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One validator's peer links were delayed by 10 s each way. It said `not_final` of batches that the anchor log had held
for up to 10 s, in every epoch. So did an observer whose servers' replies took 6 s.

**Cause.** It took a quorum's heartbeats for proof that it was up to date, however long they had been on their way. And while it voted, it
asked the log only once an epoch.

**Fix.** While its round trips to a quorum take over 1.5 s, a validator asks the log every 1.5 s. If its next batch is overdue and the log does
not answer, it tells readers `recovering`. It votes and gives receipts as before. And at any process, a server's news that took over 2 s to
fetch no longer shows that an overdue batch is not final.

After a sudden rise in delay, our first fix still let a denial through for about a second. So a slow heartbeat now counts only once the
round trip is known to be slow, and a batch that the log has shown is not denied even for a moment.

**Cost.** On such links, with the log down too, it names no latest batch while the next is overdue, so `batch` and `registry show` may need a second try. It still gives the registry: our first
fix refused that too, which kept new clients from submitting by name.

**Test.** `a_validator_that_hears_its_peers_seconds_late_does_not_deny_anchored_batches` and the next, in `crates/protocol/tests/eras/histories.rs`.
