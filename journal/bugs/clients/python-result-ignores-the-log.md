# Python's `result` failed while the validators were down, although the anchor log had it

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It timed out, where `tidemark batch --project` answered.

**Cause.** It asked the log only after a validator had said `not_kept`.

**Fix.** Any failure of a validator adds the log to the end of the list.

**Cost.** None.

**Test.** `test_a_result_is_read_from_the_log_while_the_validators_are_down`, in
`clients/python/tests/test_one_liar_more.py`.
