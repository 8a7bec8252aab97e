# One liar could crash the Python client

**Status:** fixed.  **Found by:** a review.

**How it showed.** Half a surrogate pair, deep nesting, or a URL such as `http://ash..example` raised an error that
failover did not catch.

**Cause.** Those errors were not among the ways in which a server was expected to fail.

**Fix.** Text is checked as it is loaded, and the other two count as that server's failure.

**Cost.** None.

**Test.** `test_no_text_in_a_liars_header_crashes_the_client` and the next, in `clients/python/tests/test_one_liar.py`,
and `test_an_address_that_one_validator_chose_does_not_crash_the_client`, in
`clients/python/tests/test_one_liar_more.py`.
