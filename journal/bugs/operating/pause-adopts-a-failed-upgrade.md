# A paused validator completed an upgrade that had made no batch

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The others went back while it was paused. It woke, raised its folder's format and deleted the old program.

**Cause.** It took a batch with its own digest for the new program's. But peers keep that digest, and use it after going back.

**Fix.** No batch is proof of who made it. Adopting takes unbroken links with every member.

**Cost.** See [the design](../../reversible-upgrades.md#cost).

**Test.** `a_pause_settles_nothing`, in `crates/node/src/upgrade/rule`.
