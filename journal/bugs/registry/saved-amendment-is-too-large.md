# The registrar's copy of a large amendment could not be handed to a validator

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every server had lost an amendment that added 8,000 submitters, so the mesh stood still. The registrar's saved copy was refused as `too_large`.

**Cause.** `--save` wrote only JSON, which takes several times the room of the binary form. A request may be no longer than the largest binary amendment.

**Fix.** If the JSON is too large, the binary form is saved beside it.

**Cost.** One more file. A copy that an older program saved must still be encoded by hand, as [formats.md](../../../docs/formats.md#amendments) describes.

**Test.** `the_registrars_copy_of_a_large_amendment_can_be_handed_to_a_validator`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
