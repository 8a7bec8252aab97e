# A new disk could not get outlines from the peers that had the last ones

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All four validators set `keep_epochs`. The log lost its disk and stayed down, and then each
validator's disk went, once the last said `voting`. Afterwards 41 of 61 anchored batches were on no server.

**Cause.** [Outlines](emptied-log-never-resumes.md) were fetched from the log alone.

**Fix.** If the log fails, a validator asks the others at `/v1/outlines`, newest first, so that a later header vouches
for each. A new disk says `recovering` while it copies those.

**What was weighed.** Saying `recovering` for any missing outline would fail `/readyz` for good where one is already
lost.

Our first try still fetched nothing: until the log answers, a validator does not know which batches it may let go.

**Cost.** It needs the others' URLs. A new disk that reached no holder, or restarted in mid-copy, [still said `voting`](voting-with-no-holder.md).

**Test.** `new_disks_get_the_outlines_from_each_other_while_the_log_is_lost`, in
`crates/tidemark/tests/disks/pruning.rs`.
