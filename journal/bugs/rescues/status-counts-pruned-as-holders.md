# `tidemark status` counted validators that had pruned a batch as its holders

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four kept everything, and came through a rescue on empty disks. No running validator had the old entries, and the command exited with 0.

**Cause.** [Our check](voting-hides-the-last-copy.md) counted all who were `ready`, however little they kept.

**Fix.** For each validator that is `voting`, it counts only those that keep as much.

**Cost.** None. A validator that is down cannot say what it keeps, so it is not counted as lacking anything.

**Test.** `tests/known/status-counts-pruned-as-holders.py`.
