# Through a gateway, a request queued for twice the wait that it stated

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** Requests that said 4,100 ms were answered after up to 7.9 s.

**Cause.** Waits were merged by their logarithm, and the longest was stated.

**Fix.** Waits that share a request differ by under a fifth, or 128 ms, and the shortest is stated.

**Cost.** A request may be refused that much sooner than it asked. There are 24 classes of wait, so a little less is merged.

**Test.** `waits_that_share_a_request_differ_little_and_make_few_kinds`, `a_request_states_the_shortest_of_its_parts_waits_or_none_if_they_state_none`.
