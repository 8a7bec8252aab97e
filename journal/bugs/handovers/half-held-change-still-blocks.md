# A change of committee that only some validators hold back keeps out another

**Status:** open, for lack of time.  **Found by:** a tester on real processes.

**How it showed.** Three newcomers were to join four founders. A firewall kept two founders from the newcomers' APIs, so they held that change back, while the other two backed it.
All four operators then signed another change, whose hash was higher. It was not applied in 30 epochs, and `amend submit` waited in silence. Batches went on.

**Cause.** A validator announces only the lowest hash among the changes that it does not hold back. Each decides that alone, so over f can back a change that has no quorum. No change with a higher hash can then have one.
[The earlier fix](held-back-amendment-blocks.md) covers only a change that a quorum holds back.

**What ends it.** Stop the newcomers, or let a quorum reach them. By reading, it also ends when the first change expires, or if the second is drafted again until its hash is the lower.

**What a fix needs.** A validator would have to announce every change that it does not hold back. The message has room for one of each kind, so that needs a new format between peers.

**Test.** `a_change_of_committee_that_only_some_withhold_keeps_out_no_other`, in `crates/protocol/src/amendments.rs`, is an expected failure.
