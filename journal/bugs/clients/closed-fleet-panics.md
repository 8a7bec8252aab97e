# A vote that was given to a closed fleet aborted the program

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `submit --keys` piped into `head` sometimes ended in a panic.

**Cause.** Closing cancels the fleet's tasks, and the next vote took a cancelled task for one that had panicked.

**Fix.** Only a panic counts as one. The vote fails with "it is closed". That costs nothing.

**Test.** `a_vote_that_is_given_to_a_closed_fleet_fails_without_a_panic`.
