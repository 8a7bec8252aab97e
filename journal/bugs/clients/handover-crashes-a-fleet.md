# A fleet aborted when the committee's size changed

**Status:** fixed.  **Found by:** an independent test of the clients, on real processes.

**How it showed.** Seven validators handed over to four, while fleets voted across the cutoff. Seven of ten died with "index out of bounds". So did one with a slow clock, when four handed over to seven.

**Cause.** A client kept one `Experience` of the validators, by their indexes, and forgot it once when a new era began. But requests to two committees can be under way at once.
A receipt from one then left an index that was used in the other. Python and lone clients share that code. TypeScript knows validators by their URLs, and could not meet this.

**Fix.** Each era has its own `Experience`, which starts with what the last knew of the mesh as a whole. Checking the index would have ended the crash, but would still have blamed one validator for another's failure.

The committee was also chosen by the clock alone, so a clock that was 1.5 s fast sent the last 1.5 s of votes to validators that could only list them as late. Within two seconds of a cutoff, the Rust client now goes by the vote's epoch.

**Cost.** A few hundred bytes for each era.

**Tests.** `crates/client/tests/hostile/handing_over.rs`.
