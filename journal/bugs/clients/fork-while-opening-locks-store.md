# A child that was forked while a fleet opened kept its store locked

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After the parent was killed, every new run failed with "another fleet has it open" for as long as the child lived.

**Cause.** A child closed only the stores of fleets whose opening had returned. The file is locked earlier, on another thread.

**Fix.** A store's path is noted before it is opened, and a child closes whichever descriptors lead to that file.

**Not chosen.** A list of descriptors in Rust needs a lock, which a fork could find held by the store's thread.

**Cost.** None known.

**Tests.** `tests/known/fork-while-opening-locks-store.py`.
