# The metrics counted a request that was refused whole as one submission

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `tidemark_refusals_total` rose by one for a request of many submissions, so the overload alert, which compares it with the receipts, could stay quiet.

**Cause.** The API counted its own refusals by the request.

**Fix.** They count by the submission. A request that is not parsed is counted by its length.

**Cost.** For JSON that is an estimate, and a request that states no length still counts once.

**Test.** `a_request_that_is_refused_unparsed_counts_as_all_its_submissions`, in `crates/node/src/api/tests/submitting.rs`.
