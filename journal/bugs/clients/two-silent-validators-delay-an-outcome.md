# Two silent validators delayed an outcome by over 12 s

**Status:** fixed.  **Found by:** `a_crowd_with_tls_is_served_while_two_validators_freeze_with_their_gateways`, which failed once.

**How it showed.** Two of seven validators froze at a cutoff. 41 of 800 clients asked one and then the other. Forty had their outcomes after 6.2 to 11.9 s, and one gave up at 12 s, which is three of that test's epochs.

**Cause.** A client waits 2 to 4 s for its first validator, by lot, and doubled all of that for the next. So it asked a third after up to 12 s, and the test failed whenever a client drew a lot near the end.
We first suspected the gateways, which had just been rewritten. They had logged nothing, and the waits filled exactly the range of 6 to 12 s.

**Fix.** Only the fixed part doubles. The third validator is asked after 6 to 10 s.

**Cost.** In a long stall, a client that is in no crowd comes to ask each further validator up to twice as soon. None asks sooner than the luckiest did.

**Test.** That one, and `two_silent_validators_delay_an_outcome_by_ten_seconds_at_most`.
