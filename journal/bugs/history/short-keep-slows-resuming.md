# A short `keep_epochs` slowed the return from a long outage

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of four validators kept 20 epochs. After five days' outage, batches took 50 to 90 s to reach the
present, where 24 s are promised. One folder had 35,000 files.

**Cause.** A file held an eighth of what is kept, so every second gap made and synced a new one, and replies waited for
them all.

**Fix.** When 256 batches or more are written at once, a file holds at least 1,024. The same run then took 6.4 s.

**What was weighed.** A least size in bytes would keep a quiet mesh from deleting anything for days.

**Cost.** Up to 1,024 more small batches are kept for a while.

**Test.** `a_long_run_does_not_become_many_small_volumes`, in `crates/store/tests/store/volumes.rs`.
