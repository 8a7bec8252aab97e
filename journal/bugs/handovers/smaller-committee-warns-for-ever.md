# In a committee that had shrunk, a restarted validator warned for ever that it had no quorum

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Seven validators became four. After a restart, one that was `ready` logged "cannot reach a quorum" every minute.

**Cause.** That warning compared its links with the founders' quorum.

**Fix.** It goes by the size of the committee in which the validator sits. It costs nothing.

**Test.** `the_quorum_to_reach_is_that_of_the_present_committee`, in `crates/node/src/report.rs`.
