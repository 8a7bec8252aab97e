# One liar could crash the Python client with a reply that broke half way

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The liar named an unknown era, and sent a bad chunk while the client was asking for its handovers. `submit`, `fate` and `follow` raised
`RuntimeError`, and asked nobody else.

**Cause.** That is what `aiohttp` raises if a reply broke while nobody was reading it. The client did not count it as a server's failure.

**Fix.** Every read of a reply turns it into a `ConnectionError`.

**Cost.** None.

**Test.** `test_a_reply_that_breaks_while_its_era_is_looked_up_does_not_crash_the_client`, in `clients/python/tests/test_one_liar_more.py`.
