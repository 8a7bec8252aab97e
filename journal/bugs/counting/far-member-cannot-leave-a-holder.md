# A far member of a crowd could not leave a validator that held its vote

**Status:** fixed, for round trips of up to 670 ms.  **Found by:** an independent test of the crowd's rules.

**How it showed.** One validator of four froze behind a proxy that went on answering pings. Its 20 clients had round trips of 600 ms, and voted 10 s before the cutoff. Their votes did not count, for up to three epochs.
Those epochs were calm, so the hash of five other clients was published. Round trips of 470 ms did the same, and 350 ms did not. Before [the crowd's new rule](../../one-call.md), all the votes counted.

**Cause.** Signs put off every step but the round's end, and the calls at a round's end last only `BRIEF_CALL`, which is 900 ms. TCP and TLS take two round trips, so no such call can finish.
The client then believes in an overload, and its next round goes the same way. It stays with the holder, since no other validator has shown life. A liar can do what the proxy did.

**Fix.** A proxy's pings hold a vote for three times the last receipt's wait at most, where any receipt of over a second had earned the whole round. One of the calls at a round's end is in earnest, unless under 2 s are left.
And a validator that has held a vote for a whole round puts off no step of the next.

**The second fix.** That left votes of the epoch's last 8 s. The round ended 1 s before the cutoff, and a vote needs two and a half round trips to reach a new validator.
A member now keeps the quickest answer to any of its pings. If three such round trips take over 1 s, its round ends that long before the cutoff, up to 2 s, and its brief calls get that time too.
A liar can only make a client seem farther than it is, and so leave sooner.

A crowd's own queues also make clients seem far. In the model of 400,000, the first version made 1.58 calls for each client in the first epoch, against 1.31 before and a limit of 1.5.
It had a new client ping straight after its handshake, and allowed 3 s. Now a new client pings only if it still waits 2.7 s before the cutoff, and the model makes 1.4 calls.
Lengthening only the calls of the last round was not enough: a first round in vain is taken for an overload. Timing the ping from the vote that awaited it still lost 3 to 7 votes of 25 on real processes, because two votes can share one ping. The connection now times it. TCP's own round trip would have been free, but a satellite link's proxy answers for TCP.

**Test.** `tests/known/run far-member-cannot-leave-a-holder`, `a_client_whose_handshakes_are_all_slow_still_leaves_a_validator_that_only_gives_signs` and `a_proxy_holds_a_vote_for_three_times_the_last_receipts_wait_at_most`.
`tests/known/run far-members-later-vote-is-lost` and `a_far_client_leaves_liars_in_time_for_its_vote_to_reach_an_honest_validator` show the second fix.

**Expected failure.** `a_validator_that_freezes_behind_its_gateway_costs_a_far_member_no_vote` shows what is still open.
