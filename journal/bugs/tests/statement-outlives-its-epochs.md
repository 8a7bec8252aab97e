# A statement was served for a moment after it was too old

**Status:** fixed.  **Found by:** CI, on a starved machine.

**How it showed.** `an_outcome_needs_neither_the_log_nor_the_next_batch_and_outlives_its_statement` saw a third batch, asked for the first one's statement, and did not get `no_statement`.

**Cause.** The history announces a new batch before it frees the old statements, and the route served whatever was still there. We found that by reading, and did not repeat the failure.

**Fix.** The route checks a statement's age first. The test is unchanged.
