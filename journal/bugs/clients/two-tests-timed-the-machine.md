# Two tests of the clients timed the machine

**Status:** fixed. The tests were wrong, and the clients were not.  **Found by:** CI on a starved machine.

**How it showed.** Python's `test_a_liars_words_cannot_steer_a_terminal_or_fill_a_log` had read no reply when its one second was over. TypeScript's test of unfinished replies had not moved its 80 MB in 10 s.

**Cause.** Each limit counted time in which the process did not run. The replies usually take 20 ms and 0.6 s. Stopping the Python process for 1.1 s fails the old test with CI's message, in all three cases that look for the words.

**What we got wrong at first.** `ce500cf6` only allowed more time. That would also have excused a client that waits for a timer before it reads a reply, which the old tests caught.

**Fix.** The machine gets more time, and the clients get none.

- Python's calls have their one second again. If no reply was read, they are made once more while every timer in the process stands still. That passes with the 1.1 s stop, and fails, like the old test, if the words wait 1.5 s for a timer.
- TypeScript's test waits for twelve failures, which must all be `busy`. A second test has no socket and no running timer, and demands those within one turn of the event loop. It fails if the refusal waits 5 ms, which the old test allowed.

**Cost.** 20 s, on a machine that is so starved.

**Two more,** in Rust, failed among twenty copies on a machine with a load of 400. `a_long_list_is_cut_into_requests_only_between_bundles` counts requests, of which a slow machine sets off copies, so its clock now stands still.
`an_epoch_whose_batch_was_out_of_reach_is_tidied_after_the_outage` gave the vote that it starts from only 500 ms, and now gets that receipt beforehand. Their assertions are the same.
