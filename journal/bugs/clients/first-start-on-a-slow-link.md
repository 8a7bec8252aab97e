# A client's first vote can be late on a slow link

**Status:** open.  **Found by:** [a benchmark](../../starting.md#what-is-left).

**Cause.** A client that starts from a URL knows only the hash of the genesis. It must download all of that, with every founding submitter's key, before it can trust
the epochs' times or its own number. A client that is given the file is spared this.

**What would fix it.** A hash that lets parts of the genesis be proved, which would change every network's name. We did not try it.

**Why nothing less will do.** The client could fetch the summary, vote, and check it against the genesis afterwards. But the one server that it knows could give it other times for the epochs.
The vote would then be signed for another epoch, where it would count for the wrong block, or cancel the true one. A late vote does less harm.

**Since then,** a client that is given [the hash of the summary](../../light-start.md) is spared it too. Only one that is given the genesis's own hash still waits.

**Test.** `a_first_start_from_a_url_does_not_wait_for_the_whole_genesis` is expected to fail. It shows the download, and not a late vote.
