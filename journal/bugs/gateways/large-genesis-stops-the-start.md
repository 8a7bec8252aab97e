# A gateway could not start on a genesis of over 256 MiB

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** With 5.2 million submitters it never opened its port, and downloaded 256 MiB again and again.

**Cause.** The limit on any forwarded reply applied to the genesis too.

**Fix.** The genesis has no limit but time. The gateway then serves it from its own memory, with the validator's code.

**Cost.** None.

**Test.** None in the project, since it takes 6 GB of memory.
