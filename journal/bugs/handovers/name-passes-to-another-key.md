# A former validator's name could pass to another key

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One amendment removed a validator, and the next added a newcomer with that name and another key. Every command accepted it, although the guide
says that the name must be new. The mesh went on working.

**Cause.** The rule for a new council compares it only with the present one.

**Fix.** `amend draft` and `amend sign` know every era, and refuse such a newcomer. The validators' own rule is as it was, so that old histories stay valid.

**Cost.** None.

**Test.** `a_former_validators_name_does_not_pass_to_another_key`, in `crates/tidemark/src/amend/mod.rs`.
