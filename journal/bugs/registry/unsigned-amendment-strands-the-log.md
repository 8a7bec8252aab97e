# One liar could make an amendment's signature vanish

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** The log had lost its disk. Three more were replaced in turn, each after `ready`, and each heard only
a liar, which blanked an amendment's signature. No honest server had it afterwards, and the log never served the
registry again.

**Cause.** A validator that had settled for an unsigned copy said `ready`, and rested a minute between searches for a
signed one.

**Fix.** Its history is not complete until every applied amendment is signed, and the rest is 5 s.

**What was weighed.** If the log took unsigned copies, any stranger could have it serve one.

**Cost.** If no signed copy is left anywhere, validators that lack one stay `voting`.

**Test.** `a_history_is_not_complete_while_an_applied_amendment_lacks_its_signature`, in
`crates/history/src/history/tests.rs`.

**Expected failure.** `a_batch_is_anchored_although_its_amendments_signature_is_lost_everywhere` shows what is still open.
