# `registry review` named keys that never signed

**Status:** fixed.  **Found by:** an independent test of the operator's tools, on real processes.

**How it showed.** For a draft that had been applied, `signed_by` listed all three of the registrar's keys, where two had signed.

**Cause.** It listed the keys that had signed every amendment still to be applied, and any key has when there is none. For the same reason, any two applied drafts passed for copies of one.

**Fix.** For an applied draft it lists the signatures in the files that verify, and are by a key of some era's registrar. Copies are compared by their last amendment, applied or not.

**Cost.** None.

**Test.** The end of `two_holders_see_and_sign_a_change_and_nothing_less_is_taken`.
