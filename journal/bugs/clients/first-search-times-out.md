# After a restart, the search for a hash that is weeks old can time out

**Status:** open.  **Found by:** [a benchmark](../../last-agreed.md#measured).

**How it shows.** `agreed` exits with 3. The server keeps what it has read, so asking again gets further, and no answer is wrong.

**Cause.** The index is in memory, and is filled only when a question needs it. A quiet week takes 11 s.

**What would fix it.** An index on disk, which must follow rescues and pruning. We had no time to build it.

**Test.** `the_first_search_after_a_start_finds_a_hash_that_is_two_weeks_old` is expected to fail.
