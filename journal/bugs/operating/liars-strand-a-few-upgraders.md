# Liars can leave a few validators in the new format after an upgrade has gone back

**Status:** open.  **Found by:** a review of the rule.

**How it shows.** Liars link in the new format with only a few, who see every member there and complete the upgrade. If the rest then lose their quorum and go back, the liars vote with them, and the few are left out.
Nothing is lost. When the liars stop voting, the rest rejoin the few.

**Cause.** A validator [settles](../../reversible-upgrades.md) on its own links, and cannot know that the others have seen the same.

**What was tried.** Nothing in code. A message for "I have seen every member", with a quorum of them needed to settle, would have the rest keep trying the new program. It changes the format between peers.

**Test.** `one_whom_liars_have_led_to_adopt_alone_follows_the_rest_back`, in `crates/node/src/upgrade/rule/schedules.rs`, is expected to fail.
