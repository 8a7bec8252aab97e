# A Python child hung if it was forked while a host's name was being looked up

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Six children of about 16,000 never returned from their first read.

**Cause.** Each lookup has a thread, which takes locks that the whole process shares. Only the clients' workers were halted before a fork.

**Fix.** A fork also waits for the lookups under way. The tester's script, which needs luck, hung at its 1,509th child before that, and at none of 3,929 after.

**Cost.** While the name servers hang, a fork waits 500 ms and then goes on. A lookup that ends at that very instant could still leave a lock held.

**Test.** `a_fork_can_wait_for_the_lookups_that_are_under_way`.
