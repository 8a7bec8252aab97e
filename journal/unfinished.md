# Cures that are written, and not in force

This one is in the history, but not in the tree, because it has not passed all the tests. It was merged with `-s ours`, so restore it with `git cherry-pick`.

| cure | commits | state |
|---|---|---|
| An epoch in which honest voters could not vote gives no result | `edcde39d`, `8327158b`, `2960f099` | Until it is in force, one late vote can decide a project after a plain outage. That bug has no expected failure in the tree. |
