# Without name servers, restarts stopped anchoring and then the mesh

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** No address had changed. A restarted log got no more batches, and a restarted validator reached nobody.

**Cause.** Only a peer's caller remembered its address, only in memory, and nothing remembered the log's.

**Fix.** Every lookup goes through one table, which keeps the last answer. Validators and observers save it as `names.json` in the data folder.

**Cost.** Deleting a DNS record no longer stops calls to its last address.

**Test.** `tests/known/names-are-forgotten-without-dns.py`, and `a_name_that_cannot_be_looked_up_leads_where_it_last_did` in `crates/client/src/names.rs`.
