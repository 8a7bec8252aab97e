# Python took the word of validators that had left, if it was given their URLs without names

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Seven validators became four, and the three leavers kept running. A client made with `Client(genesis, urls, anchor)` raised `Refused("handed_over")`
for about one good submission in twenty.

**Cause.** It cannot tell whose such a URL is, and so keeps it in every era. It then believed any f + 1 of its URLs, by the new committee's f.

**Fix.** For each founder that has left or moved, one more of the URLs must agree, as long as some have no name.

**Cost.** After many founders have left, such a client may get `Unavailable` in place of a true refusal or `pending`. `Client.open` and `Client.connect` know the names.

**Test.** `test_leavers_whose_urls_have_no_names_do_not_count_as_the_present_committee`, in `clients/python/tests/test_one_liar_more.py`.
