# After `connect`, Python called project "7" unknown

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A number that was given as text was refused for good, where a client from `open` found it.

**Cause.** The search through the amendments matched only names.

**Fix.** It matches numbers too, and those of the genesis need no search.

**Cost.** None.

**Test.** `test_a_projects_number_may_be_text_although_the_client_began_with_a_url`, in
`clients/python/tests/test_one_liar_more.py`.
