# One liar could freeze the Python client for 50 s, or make it take gigabytes

**Status:** fixed.  **Found by:** a review.

**How it showed.** A reply padded with zeros or empty objects stopped the event loop, on almost any route.

**Cause.** A value takes two bytes to send, and a microsecond and up to 100 bytes to load. Only bytes were limited, and
loosely.

**Fix.** Each route has its own limit, on bytes and on values. Headers are verified before the results that they count
are loaded. Amendments and the genesis are loaded on another thread.

**Cost.** A header over 128 KiB is refused.

**Test.** `test_a_liars_long_reply_costs_only_a_short_wait`, in `clients/python/tests/test_one_liar.py`, and those that
end in `freeze_the_client` or `bloat_the_client`, in `clients/python/tests/test_one_liar_more.py`.
