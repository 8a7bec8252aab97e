# A Python test could count a request that had been sent before it began to count

**Status:** fixed.  **Found by:** a review.

**How it showed.** The test of a quiet client slept for 0.2 s after its first lookup, and then allowed only requests for the latest header. On a busy machine,
a request of that lookup could arrive later still.

**Cause.** The client needs only f + 1 answers, and gives up the other requests, which are then still on their way.

**Fix.** The test notes each request as the client sends it, and does not sleep.

**Cost.** None.

**Test.** `test_a_quiet_client_keeps_its_names_while_the_log_is_down`, in `clients/python/tests/test_one_liar_more.py`.
