# With an older anchor log, `rescue sign` failed only after it had bound the validator

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log ran `30db6329`. The command wrote no file, and yet the validator voted no more.

**Cause.** [The testimony](collector-skips-the-rest.md), which was never released, is the command's last step, and that log has no route for it.

**Fix.** The command asked for that route first, and said to upgrade the log. That check has since gone, because the log of `428e5a6f` has the route, and no network upgrades from an earlier release.

**Test.** `nobody_is_bound_by_a_rescue_while_the_log_lacks_the_routes_for_it`, in `crates/tidemark/tests/disks/rewinds.rs`.
