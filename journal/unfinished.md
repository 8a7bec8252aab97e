# Cures that are written, and not in force

This one is in the history, but not in the tree, because it has not passed all the tests. It was merged with `-s ours`, so restore it with `git cherry-pick`.

| cure | commits | state |
|---|---|---|
