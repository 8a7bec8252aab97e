# Python's `to_cid` made malformed CIDs

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Given 20 bytes, it returned a CID that claimed to hold 32.

**Fix.** It raises `Invalid` for any other length, and for an unknown kind. No other client makes CIDs. It costs nothing.

**Test.** `test_no_cid_is_made_of_a_hash_with_another_length`.
