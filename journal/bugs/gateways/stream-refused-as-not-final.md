# A gateway refused a stream as `not_final`

**Status:** fixed.  **Found by:** an independent check of clients' records.

**How it showed.** For a quarter of a second after each restart of the validator, `/v1/stream` got a 404 that the route does not have.

**Cause.** While it was not following, the gateway fetched the first batch at once, and passed that read's refusal on.

**Fix.** It says `recovering` then.

**Cost.** None.

**Test.** `a_stream_of_the_next_batch_is_never_refused_as_not_final_while_the_validator_restarts`.
