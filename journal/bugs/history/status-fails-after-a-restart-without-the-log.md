# `status` doubts a sound mesh, if a pruning validator restarts without the log

**Status:** open.  **Found by:** a tester on real processes.

**How it shows.** All four set `keep_epochs`. The log went down, and one validator restarted. `tidemark status` exited with 3, although no disk was lost.

**Cause.** Until the log answers, that validator cannot know what is anchored, and says that it means to keep everything. Nobody else keeps as much, so its history looks scarce.
No fix has been tried.

**Until then,** bring the log back.

**Test.** `tests/known/status-fails-after-a-restart-without-the-log.py` is expected to fail.
