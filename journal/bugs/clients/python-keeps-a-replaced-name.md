# After a rescue, a running Python client sent one project's votes to another

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A rescue replaced the batch that had made `eth` project 8. The registrar then gave that number to `btc`. A client that had looked
`eth` up went on signing for project 8, and its hash became `btc`'s result.

**Cause.** The client kept every number for ever, even from an amendment that was never anchored.

**Fix.** It looks names and keys up again once it knows of a new rescue. A number can be another's only `window` epochs after a rescue. So a client that has had
no receipt for almost that long first wants the anchor log's word, or a current header from a validator, whichever comes first. The Rust client keeps no names, and now tells callers who do.

Our first fix asked only the log, and dropped every name if that was silent. With a log that hung, twenty names then took 11 s, and the votes were late.

**Cost.** Such a client makes two more small requests. If the log is down and the mesh has stopped as well, it cannot use those names until one is back. The genesis's own names and keys are not affected.

**Test.** `test_a_name_is_looked_up_again_after_a_rescue_that_may_have_replaced_its_amendment`, in `clients/python/tests/test_eras.py`, and
`test_a_quiet_client_keeps_its_names_while_the_log_is_down`, in `clients/python/tests/test_one_liar_more.py`.
