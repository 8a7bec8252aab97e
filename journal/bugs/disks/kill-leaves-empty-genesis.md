# A kill could leave an empty genesis or card, and the step could not be repeated

**Status:** fixed.  **Found by:** a review.

**How it showed.** The step then failed until the file was deleted by hand.

**Cause.** The file was created first, and written afterwards.

**Fix.** Both are written under another name, synced and renamed. An empty one counts as missing.

**Cost.** None.

**Test.** `a_card_or_a_genesis_that_a_kill_left_empty_is_written_again`, in
`crates/tidemark/tests/operators/founding.rs`.
