# An odd list of URLs crashed the Python client

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A liar published one URL as both a validator and the anchor log, and `follow` raised `RuntimeError`. With no validators in
the list, `submit` raised `IndexError`.

**Cause.** `follow` read one stream twice at once, and a request for receipts took it for granted that there was someone to ask.

**Fix.** Each URL is read once. With nobody to ask, the client turns to the log for a later committee, and otherwise raises `Unavailable`.

**Cost.** None.

**Test.** `test_no_list_of_urls_that_a_liar_publishes_crashes_the_client`, in `clients/python/tests/test_one_liar_more.py`.
