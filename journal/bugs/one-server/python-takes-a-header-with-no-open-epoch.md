# Python took a signed header that left no epoch open

**Status:** fixed.  **Found by:** a review.

**How it showed.** By reading: such a header passed `verify_header`, and code that looks at its last open epoch would then raise `IndexError`.
It takes a quorum of some committee's keys, such as a retired one's.

**Cause.** No honest validator signs such a header, so nothing checked for it.

**Fix.** It is invalid, as in the Rust client.

**Cost.** None.

**Test.** `test_a_header_that_leaves_no_epoch_open_is_invalid_whoever_signed_it`, in `clients/python/tests/test_vectors.py`.
