# With short epochs, signed refusals stop healthy epochs after an outage

**Status:** open.  **Found by:** an independent test of the core.

**How it showed.** A network had 50,000 keys and epochs of 2 s. The two epochs that began after an outage had ended were stopped, and withheld "3 of 3", although every vote had its receipt. With 40,000 keys they were calm.

**The promise.** D106.

**Cause.** `Refusing::binds_us` holds for every cutoff within `SignedRefusal::BINDS_MS`, which is 6.5 s whatever the epoch's length.

**Test.** `tests/known/run refusals-stop-later-short-epochs` is expected to fail.
