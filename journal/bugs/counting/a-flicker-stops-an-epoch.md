# With 8 frozen, a moment without a quorum withheld all of an epoch's results

**Status:** fixed.  **Found by:** a run in the field.

**How it showed.** With 400,000 clients and 8 validators frozen, an epoch counted 93% of its votes, and was judged stopped. It withheld 19,744 results, where the strained epoch before it had counted 78% and withheld 2,244.

**Cause.** An epoch is stopped if fewer than a quorum took votes in some slice of its last call. With a bare quorum, one validator's word is enough for that.
Three survivors had each lost their quorum for about half a second, because a burst of calls held up a peer's heartbeats.

**Fix.** A lapse that is over within 1.5 s counts as strain. The votes that it refused were on standby, and are packed when it ends. One that lasts longer, or is still going on at the verdict, stops the epoch as before.
So does a restart or a pause, since those keep no votes.

We did not lower the number that must have taken votes from a quorum to f + 1. Liars could then ack one honest lane, and choose the voters of an epoch that was merely strained.

**Test.** `a_moment_without_a_quorum_in_the_last_call_only_strains_an_epoch`.
