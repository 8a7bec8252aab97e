# Liars could leave a few validators in the new format after an upgrade had gone back

**Status:** fixed.  **Found by:** a review of the rule.

**How it showed.** Liars link in the new format with only a few, who see every member there and complete the upgrade. If the rest then lose their quorum and go back, the liars vote with them, and the few are left out.
Nothing was lost, but the mesh had no tolerance left.

**Cause.** A validator [settled](../../reversible-upgrades.md) on its own links, and could not know that the others had seen the same.

**Fix.** A heartbeat says whether its sender reaches every member. A validator settles on its links only once every peer has said so through three batches.
After the first of those, each honest one has recorded that it must go on trying the new program. The last release obeys that record too.

**A wrong guess.** We had meant to wait for only a quorum's word. But then f honest validators need not know, and the others cannot make a quorum in the new format without them.

**Cost.** One byte in a heartbeat. If any two members cannot link, an upgrade now takes the long trial of 50 epochs, where those with every link used to end it.

**What it does not cover.** The long trial cannot wait for everyone. A member that was not in the new format when that ended counts among the faulty, [as before](../../troubled-epochs.md#the-switch).

**Tests.** `one_whom_liars_have_led_to_adopt_alone_follows_the_rest_back`, `the_honest_join_one_that_has_adopted_although_the_liars_vote_on`, and `a_validator_that_reaches_everyone_knows_whether_its_peers_do`.
