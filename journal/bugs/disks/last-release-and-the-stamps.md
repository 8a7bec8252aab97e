# The last release ran a sealed original, and left stamps that made sound disks look lost

**Status:** fixed.  **Found by:** an independent test of moves and restores, before their release.

**How it showed.** `428e5a6f` started on three sealed originals, and signed. And if this release had once stamped a validator, a disk that `428e5a6f` later recovered on was taken for a backup at the switch. Two such disks halted a mesh of four.

**Cause.** That release knows neither the seal nor the stamps.

**Fix.** Sealing raises the label of the data folder, which that release refuses. `tidemark upgrade` removes the stamps of a validator that runs that release.

**Cost.** A backup that is restored between that command and the next start of this release is judged only as the last release would.

**Test.** `tests/known/last-release-meets-the-stamps.py`, which needs that release and so runs only by name.
