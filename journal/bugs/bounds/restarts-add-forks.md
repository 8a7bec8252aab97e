# Each restart in an open epoch let liars fill memory and disk with more forks

**Status:** fixed.  **Found by:** a review.

**How it showed.** One of 13 validators was cut off, and restarted again and again. After each start the liars showed it new forks. It
stored 17 MB more each time, and loaded them all at the next start. With 25 validators that is about 100 MB for each open epoch.

**Cause.** A liar gets [one turn](forks-fill-memory.md) at each way of having forks fetched: one first digest, one vouch for each owner,
one report after a rescue, one chain and one unfinished fork. The forks were written down, but the turns were counted only in memory.

**Fix.** Whenever a fork is stored, the write-ahead log also notes who supplied it, and what each peer has said so far.

**Cost.** A new kind of record, which is written only in an epoch that has a fork. An older program cannot read it.

**Test.** `a_restart_does_not_let_liars_list_more_forks` and `a_restart_does_not_let_liars_supply_more_forks_that_nobody_asked_for`, in
`crates/protocol/tests/stalls/forks.rs`.
