# One lost header and one absentee kept a rescued mesh unready

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All four lost their disks, and one old batch had rotted at the log. Three were rescued, and set `without_entries`. They gave receipts, but failed `/readyz` for good.

**Cause.** Too few were present to deny that outline, and the setting was not heeded.

**Fix.** With `without_entries`, an outline from before the rescue is given up once the log reports it as damaged, and no validator has given it.

**Cost.** None.

**Test.** `after_a_rescue_a_batch_that_the_log_has_lost_holds_back_neither_the_later_ones_nor_readiness`, in `crates/tidemark/tests/disks/unwanted.rs`.
