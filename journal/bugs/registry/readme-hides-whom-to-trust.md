# The README did not say that one registrar's key can decide every result

**Status:** fixed.  **Found by:** a review.

**How it showed.** It said that the answers stay correct if 8 validators lie. `SECURITY.md` ruled out a report of
anything that `docs/faults.md` lists.

**Cause.** The registrar's power was told only in `docs/registry.md`.

**Fix.** The README has a section on whom a user must trust, and `SECURITY.md` welcomes such reports.

**Cost.** None.

**Test.** None: only the docs changed.
