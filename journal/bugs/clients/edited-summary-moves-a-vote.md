# A summary whose timing was edited moves a vote to another epoch

**Status:** open.  **Found by:** a newcomer's trial of the light start.

**How it showed.** A summary's `compute_ms` was changed from 24000 to 12000 by hand, and `mesh.json` named that file. `submit` then got a receipt for epoch 2, where the block's was 3, and exited with 0.

**Cause.** An edited genesis has another hash, so nothing signed under it verifies. A summary states the genesis's hash, and nothing ties its other fields to that. Only `--network SUMMARY_HASH` notices an edit.

**A cure, not yet built.** The file should carry its own hash, which every reader checks. That catches slips, though not a forger, who is trusted as the giver of a genesis is.

**Test.** `test_a_summary_whose_timing_was_edited_is_refused`, in `clients/python/tests/test_mesh.py`, is expected to fail.
