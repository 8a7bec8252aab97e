# After a rescue, a running Python client sent one project's votes to another

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A rescue replaced the batch that had made `eth` project 8. The registrar then gave that number to `btc`. A client that had looked
`eth` up went on signing for project 8, and its hash became `btc`'s result.

**Cause.** The client kept every number for ever, even from an amendment that was never anchored.

**Fix.** It looks names and keys up again once it knows of a new rescue. A number can be another's only `window` epochs after a rescue. So a client that has had
no receipt for almost that long asks the anchor log before it uses one, and looks it up again if the log is silent. The Rust client keeps no names, and now tells callers who do.

**Cost.** Such a client makes one more request, which takes half a second at most. The genesis's own names and keys are not affected.

**Test.** `test_a_name_is_looked_up_again_after_a_rescue_that_may_have_replaced_its_amendment`, in `clients/python/tests/test_eras.py`.
