# One absent or lying member keeps retired shares from being erased

**Status:** open.  **Found by:** a tester, by reading.

**How it shows.** A leaver keeps every entry, and most of the new committee keep fewer. One member is down, or says for ever that it is still fetching.
The leaver never erases its share, and so is never told that it may go.

**Cause.** That member may be the one that is to keep the old entries. The erasure is the leaver's signal to stop, so it waits.

**What was tried.** `af723cb6` stopped waiting for a member that had been silent for five minutes. A tester on real processes then stopped a new keeper for that long.
The leaver erased its share and was stopped, and none of 63 old batches' entries arrived. So we undid it: a share that is kept does harm only if over f of them leak.

**Until then,** bring that member back, or remove it from the committee.

**Test.** `a_member_that_pretends_to_be_fetching_keeps_no_share_alive`, in `crates/history/src/attesting/rules.rs`, is expected to fail.
