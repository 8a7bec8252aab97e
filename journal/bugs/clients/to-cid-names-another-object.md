# Python's `to_cid` named another object

**Status:** fixed.  **Found by:** a review.

**How it showed.** The hash of an IPFS file came back as the identifier of a raw block.

**Cause.** A hash does not say which kind it was, and `to_cid` always chose raw.

**Fix.** The caller says which.

**Cost.** Every caller must pass `kind`.

**Test.** `test_an_ipfs_file_does_not_come_back_as_the_identifier_of_a_raw_block`, in
`clients/python/tests/test_one_liar.py`.
