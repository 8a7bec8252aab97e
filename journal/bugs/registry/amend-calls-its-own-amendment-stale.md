# A client that was cut off called its own applied amendment stale, and `registry apply` applied it again

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `registry apply` handed in an order to open a project, and lost its link. That was applied, then an order to restrict the project, and then
a handover. When the link came back, the first command signed its order afresh, and so undid the second.

**Cause.** Since `amend` [waits through an outage](amend-gives-up-in-an-outage.md), it can learn of a new committee before it has read the batches in
between. It handed the amendment to them too, and took their `stale` to mean that another had won.

**Fix.** Once an amendment has been handed in, only the batches can show that it is stale or has expired.

**Cost.** None.

**Test.** `nor_is_it_then_called_stale_because_the_next_committee_says_so`, in `crates/client/tests/hostile/one_word.rs`.
