# A validator that stayed in the committee said `handed_over`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A change of one limit was pending when the mesh lost its quorum. As the outage ended, all four validators refused votes with `handed_over` and no retry time. All four were in both committees.

**Cause.** A request is copied for the next seat only if that seat exists when it arrives. If the handover came while it waited, the old seat's refusal went to the client.

**Fix.** A seat's `handed_over` becomes `recovering`, with a retry time, if the process is in any later committee. That also covers a second handover, and a next seat that cannot be taken.
Copying every request would have spared the client its retry, but cost memory in every wave for the sake of a rare moment.

**Cost.** Such a vote must be sent again, as our clients do.

**Test.** `a_validator_that_stays_never_says_handed_over`, in `crates/protocol/tests/eras/refusals.rs`.
