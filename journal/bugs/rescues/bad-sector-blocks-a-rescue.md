# One unreadable sector can keep a rescue from being signed

**Status:** open.  **Found by:** a tester on real processes.

**How it shows.** Two of four disks were lost, and a sector among the log's last batches could not be read. The log said `ready`, but every `rescue sign` failed,
although two good disks had every batch. A good disk with such a sector cannot sign either.

**Cause.** The log mends its last batch only from a later one that links to it, and a stopped mesh makes none. `rescue sign` opens its disk without asking for copies.
No fix has been tried.

**Until then,** wait for the sector to be readable, or let the good disks refill an emptied log.

**Test.** `tests/known/bad-sector-blocks-a-rescue.py` is expected to fail.
