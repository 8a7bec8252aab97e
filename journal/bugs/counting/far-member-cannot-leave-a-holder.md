# A far member of a crowd cannot leave a validator that holds its vote

**Status:** open.  **Found by:** an independent test of the crowd's rules.

**How it showed.** One validator of four froze behind a proxy that went on answering pings. Its 20 clients had round trips of 600 ms, and voted 10 s before the cutoff. Their votes did not count, for up to three epochs.
Those epochs were calm, so the hash of five other clients was published. Round trips of 470 ms did the same, and 350 ms did not. Before [the crowd's new rule](../../one-call.md), all the votes counted.

**Cause.** Signs put off every step but the round's end, and the calls at a round's end last only `BRIEF_CALL`, which is 900 ms. TCP and TLS take two round trips, so no such call can finish.
The client then believes in an overload, and its next round goes the same way. It stays with the holder, since no other validator has shown life. A liar can do what the proxy did.

**Fix.** None yet.

**Test.** `tests/known/run far-member-cannot-leave-a-holder`.
