# After a change of committee, an observer's status page accused an honest validator of forking

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Validator 1 forked, and was replaced. The page then said that validator 2 had signed the two parcels.

**Cause.** The page looked the lane's number up in the present committee, but a change of committee renumbers the validators.

**Fix.** The status has `era_from`, the first epoch of its era. The page names nobody for earlier evidence, and marks no digests of earlier batches.

**Cost.** To learn the name, save the proof and run `tidemark verify`.

**Test.** `test_evidence_of_an_earlier_era_accuses_nobody_who_has_that_number_now`, in `tests/api/test_status_page.py`.
