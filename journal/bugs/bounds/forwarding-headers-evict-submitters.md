# A proxy's headers got waiting submitters evicted

**Status:** fixed.  **Found by:** a trial behind a CDN and an ingress.

**How it showed.** Those add about 380 bytes of headers to each request. With 6,000 submitters who each voted once and waited for the outcome, the validator cut off about 7,000 waits in three epochs. Nothing was counted.

**Cause.** A receipt excused 1 KiB of input, which was fitted to our own client. A connection that had sent more was charged as a reader's, and 4,700 of those filled the budget.

**Fix.** A submitter's connection has [a slot](../../serving.md#slots), whatever it sends. An eviction that interrupts a request is counted as `busy`, with the reason `evicted`.

**Test.** `as_many_submitters_as_may_connect_can_all_wait_for_their_outcomes_behind_a_proxy`, in `crates/http/src/clients.rs`.
