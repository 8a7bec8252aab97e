# The simulator excused more after a rescue than the documents do

**Status:** partly fixed.  **Found by:** a review.

**How it showed.** If the storm went on after a rescue, no receipt of a reopened epoch was checked, and any vote could be listed twice.

**Cause.** The simulated signers did not copy each other's parcels, as real ones do.

**Fix.** They now do, and every receipt that a sound signer's disk holds must be honoured. No second listing is excused if every honest validator has the last batches.

**What it found.** No fault of the protocol, in 56,000 seeds with 7,588 rescues. Three seeds showed that the simulator's own watch did not see the parcels of a copied fork.

**What is left.** The simulated log never lies or loses its disk, and keeps no [entries](late-signer-lets-votes-be-listed-twice.md). An absentee whom the quorum needs
signs the same rescue, where the guide holds a second.

**Test.** `thousands_of_seeds_break_no_rule_and_reach_every_rare_path`. Without the copies, one seed of 40,000 broke a receipt, which is too few for that test to be sure of noticing.
