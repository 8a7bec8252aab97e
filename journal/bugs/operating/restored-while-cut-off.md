# A validator that was restored from before an upgrade, and started while cut off, stayed on the old release

**Status:** fixed.  **Found by:** a review of an earlier fix.

**How it showed.** The new release was installed, but no peer answered at the start. It handed the process to the old program, which had no quorum until it was restarted again.

**Cause.** The peers were asked for their format only at a start.

**Fix.** The installed program leaves its path and its format in the environment. While the old one has no quorum, it asks the peers every few seconds, and hands the process back once a quorum names that format.

**Cost.** It takes an old program that has this fix, so `30db6329` still needs the restart. If more than f validators are restored, no quorum names the format, and their operators must run `upgrade --now`.

**Test.** `one_that_is_restored_while_no_peer_answers_follows_when_they_do`, in `crates/tidemark/tests/upgrades/splits.rs`.
