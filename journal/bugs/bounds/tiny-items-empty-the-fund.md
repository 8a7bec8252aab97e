# A stranger's megabyte shut out new connections for up to 104 s

**Status:** fixed.  **Found by:** a review.

**How it showed.** After a few requests full of one-byte items, every connection without credit was told `busy`.

**Cause.** A request's deposit followed from its length, and its cost from its items. The difference drove the common
fund into debt.

**Fix.** The deposit covers the items, and a request never costs more than its deposit.

**Cost.** A JSON request is split into items before it is admitted.

**Test.** All of `crates/tidemark/tests/strangers/waste.rs` and `crates/api/tests/rate_limit.rs`.
