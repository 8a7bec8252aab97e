# A far member of a crowd cannot leave a validator that holds its vote

**Status:** partly fixed.  **Found by:** an independent test of the crowd's rules.

**How it showed.** One validator of four froze behind a proxy that went on answering pings. Its 20 clients had round trips of 600 ms, and voted 10 s before the cutoff. Their votes did not count, for up to three epochs.
Those epochs were calm, so the hash of five other clients was published. Round trips of 470 ms did the same, and 350 ms did not. Before [the crowd's new rule](../../one-call.md), all the votes counted.

**Cause.** Signs put off every step but the round's end, and the calls at a round's end last only `BRIEF_CALL`, which is 900 ms. TCP and TLS take two round trips, so no such call can finish.
The client then believes in an overload, and its next round goes the same way. It stays with the holder, since no other validator has shown life. A liar can do what the proxy did.

**Fix.** A proxy's pings hold a vote for three times the last receipt's wait at most, where any receipt of over a second had earned the whole round. One of the calls at a round's end is in earnest, unless under 2 s are left.
And a validator that has held a vote for a whole round puts off no step of the next.

**What is left.** A liar can still make such a client's vote late, if that is sent in the epoch's last 8 s or so. It could before too, by first giving a slow receipt.
With two of seven frozen behind proxies, and votes at up to 9 s, far clients lost 23, 9 and 3 votes in three epochs, where the earlier rule lost 20, 1 and none. We have not found out why.

**Test.** `tests/known/run far-member-cannot-leave-a-holder`, `a_client_whose_handshakes_are_all_slow_still_leaves_a_validator_that_only_gives_signs` and `a_proxy_holds_a_vote_for_three_times_the_last_receipts_wait_at_most`.
`tests/known/run far-members-later-vote-is-lost` is expected to fail.
