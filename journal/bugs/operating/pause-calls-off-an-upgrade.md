# A validator that was paused at the switch called off an upgrade that had succeeded

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It woke, logged that the upgrade was off, and never voted again.

**Cause.** It fetched the new program's batch, and took that, with its quorum of before the pause, for proof that the mesh went on without the upgrade.

**Fix.** Giving up takes unbroken links with every member. A pause breaks them, and what a validator knows just after waking does not count.

**Cost.** See [the design](../../reversible-upgrades.md#cost).

**Test.** `a_pause_settles_nothing`, in `crates/node/src/upgrade/rule`.
