# Python's `result` waited 15 s for silent validators before it asked the anchor log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators were paused, and the log had the result. The call took 18 s, or raised `Unavailable` if it was given 10.

**Cause.** The log was added only to the round after one in which a validator had failed, and silence takes 15 s to count as failure.

**Fix.** The log also joins the end of a round that has taken half a second. Its refusals do not count toward the f + 1 that end a round. A first attempt lacked that,
so a lagging log and one liar could end each round before a slow, honest validator had answered.

**Cost.** The log is also asked when the validators take over a second or two.

**Test.** `test_a_result_is_read_from_the_log_without_waiting_out_silent_validators` and the next, in `clients/python/tests/test_one_liar_more.py`.
