# Clients stayed with a gateway that had lost its validator

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** Each validator had gateways on two machines, and the first machines were cut off from the validators. A fleet got no receipt in 60 s, while the second machines were ready.

**Cause.** The gateway refused each vote inside a reply with the status 200. A client takes that for progress, and so never looked for another address.

**Fix.** While its validator is [lost](votes-held-for-minutes.md), a gateway refuses the whole request with 503. The fleet then had all its receipts from 20 s after the cut, which is when we began to count.

**Cost.** None. Browsers and Node.js choose the address themselves, and leave one only if it takes no calls. They go on to another validator.

**Test.** `a_gateway_ends_all_that_waits_for_a_frozen_validator_and_then_refuses_votes_whole`.
