# A change of committee that only some validators held back kept out another

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Three newcomers were to join four founders. A firewall kept two founders from the newcomers' APIs, so they held that change back, while the other two backed it.
All four operators then signed another change, whose hash was higher. It was not applied in 30 epochs, and `amend submit` waited in silence. Batches went on.

**Cause.** A validator announced only the lowest hash among the changes that it did not hold back. Each decides that alone, so over f could back a change that had no quorum. No change with a higher hash could then have one.
[The earlier fix](held-back-amendment-blocks.md) covers only a change that a quorum holds back.

**Fix.** A validator announces every change of committee that it does not hold back, up to 16, and proposes the lowest that a quorum have announced.
It stops at the first that nobody can hold back, since all will back that one.

**Cost.** The message is longer, which takes the new format between peers. It may still name only one of the registry's amendments, which are large.

**Test.** `a_change_of_committee_that_only_some_withhold_keeps_out_no_other`.
