# A validator found its disk damaged, and was ready without reading it back

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Seven old batches were damaged on one disk. The validator met one, mended it, and said `ready` within
0.1 s. With its peers stopped, it could not give the other six.

**Cause.** Only a lost write-ahead log, or a restart before the mending, began the reading back, and only once in a
process's life.

**Fix.** Any damage to a batch or an outline begins a pass over all that is held, at observers too.

**Cost.** One bad batch makes a validator `voting` until it has read its whole history, at up to 80 MB a second.

**Test.** `each_time_that_a_read_finds_damage_the_whole_disk_is_read_back`, in `crates/history/src/history/tests.rs`.
