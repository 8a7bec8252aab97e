# A gateway shut out requests that state no wait

**Status:** fixed.  **Found by:** a design review.

**How it showed.** While patient clients kept the queue at 4 s, all 20 requests without `Tidemark-Wait` got `busy`. At the validator all got receipts.

**Cause.** The gateway stated 2.4 s for them, so they never reached the class that takes turns with the patient ones.

**Fix.** It passes the header's absence on.

**Cost.** None.

**Test.** `a_request_states_the_shortest_of_its_parts_waits_or_none_if_they_state_none`.
