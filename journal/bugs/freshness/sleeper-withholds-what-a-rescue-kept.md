# A validator that had just heard of a rescue withheld batches that the rescue had kept

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** A validator woke after a rescue. For a tenth of a second, between hearing of it and starting afresh, it answered
`recovering` for the last batch before the rescue, which it had served earlier.

**Cause.** The batches before a rescue are all anchored, but that was noted only at a start.

**Fix.** They count as anchored as soon as the rescue is known. Only the first rescue since the start counts, because the
archive still holds what that replaced. A first draft went by the last, and served those batches after two rescues.

**Cost.** None.

**Test.** `the_batches_before_a_rescue_stand_as_soon_as_it_is_known`, in `crates/history/src/history/tests.rs`.
