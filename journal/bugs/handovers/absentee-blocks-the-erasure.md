# One absent newcomer could keep retired shares from being erased

**Status:** partly fixed: a liar can still do it.  **Found by:** a tester, by reading.

**How it showed.** If the rest of a new committee kept less than the leavers, the leavers waited for every member. One that never came kept their shares alive, and them running.

**Cause.** [Leavers wait for the entries to be copied](leavers-take-the-entries.md), and a silent member might have been the one who wants them.

**Fix.** A member that has given no status for five minutes is not awaited, unless the quorum needs it. The leaver then warns that its data folder must be kept.

**What was left.** A member that answers, and says that it is still fetching, is awaited even if it lies. So are over f that want batches which nobody has, until they set `keep_epochs`.
Both only keep a share, and the log says why.

**Cost.** A newcomer that returns later gets those entries only if a leaver is started again.

**Test.** `a_member_that_stays_away_is_awaited_only_if_the_quorum_needs_it`, in `crates/node/src/attesting/rules.rs`.
`a_member_that_pretends_to_be_fetching_keeps_no_share_alive`, there, is expected to fail.
