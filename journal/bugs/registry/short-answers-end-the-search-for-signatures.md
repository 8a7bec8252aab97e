# Short answers ended the search for a signed copy of an amendment

**Status:** fixed.  **Found by:** a review.

**Superseded.** No unsigned copy is taken now, and the tests of taking one have become tests of refusing it. [Why](unsigned-amendments-halt-an-upgrade.md#the-last-resort-is-gone).

**How it showed.** An observer lacked seven amendments, and a liar gave it one at a time. It kept the last although that had no signature, and no other server had had
time to answer. The hash proves the contents, so no answer was wrong. But that process could never refill an emptied anchor log with the amendment.

**Cause.** There were two.

1. A process took an unsigned copy once it had made more requests than it has servers. It counted the requests for all amendments together. It also chose
   the next server by when each was last asked for anything, so one that was busy giving batches might never be asked.
2. It then stopped looking. So any bad moment cost a signed copy for good, and so did 15 s in which a validator [heard only a liar](unsigned-amendment-from-peers.md).

**What was weighed.** Resetting the count at each signed amendment cures the example, and leaves the second cause. Refusing unsigned copies cures both, and
[halts a mesh](unsigned-amendments-halt-an-upgrade.md) that has no others.

**Fix.** Turns are counted for one amendment, and go round the servers in a fixed order. An unsigned copy is only a stand-in: the process goes on asking the log, each server
and each peer in turn, and stores a signed copy in its place. It finds the unsigned ones by checking what it holds, so copies from before this fix are mended too.

**A mistake in the first fix.** It kept one count, and reset it whenever another amendment was sought. The newest is always sought first, so each new amendment restarted
the wait for an old one that nobody has signed. With 25 servers that wait is 37.5 s, so a registrar that amended more often kept an observer from ever catching up.
Each amendment now has its own count.

**Cost.** After a start, the follower and each seat check one signature for each amendment, one in a step. While a copy is unsigned, they each make a request every 1.5 s,
and rest for a minute after each round.

**Test.** `a_liar_that_gives_one_amendment_at_a_time_cannot_pass_off_an_unsigned_one`, in `crates/protocol/tests/eras/histories.rs`, and the three tests in `signatures.rs` beside it.
`newer_amendments_do_not_restart_the_search_for_an_old_one` is in `crates/protocol/src/amendments/servers.rs`.
