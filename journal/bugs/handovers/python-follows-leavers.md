# Python's `follow` waited for ever on validators that had left

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The anchor log was down. A new client learned of the new committee from the last founder, which then stopped. `follow` gave nothing more.

**Cause.** It listed the servers once for each batch, and tried those until one delivered.

**Fix.** While a batch is overdue it also takes up any validators that the client has learned of since.

**Cost.** None.

**Test.** `test_a_follower_turns_to_validators_that_it_learns_of_while_it_waits`, in `clients/python/tests/test_one_liar_more.py`.
