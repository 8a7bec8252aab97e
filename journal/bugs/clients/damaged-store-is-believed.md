# A fleet believed a damaged store

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A flipped bit made it sign a hash that nobody gave it, or print a false receipt. A zeroed page, or a copy of a running store, aborted it. An empty file passed for a new store.

**Cause.** redb trusts its file unless it is asked to check, and makes a database in an empty one.

**Fix.** Opening checks every page, and refuses a damaged or empty file by its name. Stored receipts are verified before they are reported.

**Cost.** Each start reads the whole file, which by default grows to 1.4 GB. That time was not measured.

**Tests.** `a_store_that_is_damaged_or_cut_short_is_refused`.
