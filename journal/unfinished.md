# Cures that are written, and not in force

These four are in the history, but not in the tree, because none has passed all the tests. They were merged with `-s ours`, so restore them with `git cherry-pick`.

| cure | commits | state |
|---|---|---|
| An epoch in which honest voters could not vote gives no result | `edcde39d`, `8327158b`, `2960f099` | Until it is in force, one late vote can decide a project after a plain outage. That bug has no expected failure in the tree. |
| Whoever knows of a batch holds it | `37c900ad` | A snapshot of unfinished work. |
| A receipt stays redeemable after a rescue | `ccb51b04`, `7716270f` | Simulated seeds 3336 and 3340 fail its new rule, for an unknown reason. |
