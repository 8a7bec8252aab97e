# Requests that queued for the fund took a validator past 300 MB

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Sixteen connections posted lists of 256 one-byte items for 20 s. The validator grew by 309 to 324 MB, where under 300 is promised.

**Cause.** A request's list of items, and its places in the queues, were not charged to its connection.

**Fix.** While it queues, it is charged 1 KiB, and 16 bytes for each item.

**Cost.** In a flood, connections with many queued requests are closed a little sooner.

**Test.** `requests_that_queue_count_against_the_budget_of_memory`, in `crates/api/tests/rate_limit.rs`.
