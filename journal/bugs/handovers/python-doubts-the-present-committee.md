# Python doubted the present committee, if it was given their URLs without names

**Status:** fixed.  **Found by:** a review, and a tester on real processes.

**How it showed.** Three or four of four founders had left or moved, and a client was made with today's URLs, as `Client(genesis, urls, anchor)`.
It never believed a refusal or `pending`, and gave `Unavailable` on a healthy mesh. So did one that was made with the founders' URLs.

**Cause.** [An earlier fix](python-counts-unnamed-leavers.md) took every URL without a name for a possible leaver's, even one that the handover names.

**Fix.** A URL that the era's contacts name belongs to that validator. If the honest validators still could not outnumber the doubted URLs, and 2f + 1 are known,
the nameless ones are dropped.

**Cost.** A founder who has stayed is then not asked. While fewer than 2f + 1 are known, the cost on that page remains.

**Test.** `test_a_url_that_the_present_committee_names_is_no_leavers` and the next, in `clients/python/tests/test_one_liar_more.py`.
