# Liars' forks can cost each validator 190 MB and 6 s once a day

**Status:** not a bug.  **Found by:** a review.

**How it shows.** [By arithmetic](../../fill-grace-lead.md). We have not run it on real processes, or tried to make it cheaper.

**Cause.** Each of 8 liars can fork its lane differently for each honest validator, before it is barred for a day.

**Why it breaks no promise.** The memory is bounded, at a tenth of what an operator provides, and is freed with its epoch. One slow epoch in 7,200 does not move the median lag.

**Tests.** `crates/protocol/tests/stalls/forks.rs` plays such forks at their full size among 25 scripted validators. It checks that the mesh resumes in time, and that memory stays within what is provided.
