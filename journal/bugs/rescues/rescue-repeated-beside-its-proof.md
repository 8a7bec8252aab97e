# A rescue could happen a second time, although a server in reach proved the first

**Status:** fixed.  **Found by:** a review.

**How it showed.** The log and three key folders went back to before a rescue. The fourth validator was running, with batches of the rescued era. The three signed that rescue again.

**Cause.** The commands asked each server only for batches that follow from the log's eras. One that had later eras was passed over as useless.

**Fix.** `rescue sign` and `rescue submit` refuse if a server's last header proves a rescue that the log lacks. A liar cannot show that of one that was called off.

**What is left.** If no such server is in reach, [nothing shows the first rescue](../../what-cannot-be-known.md#restored-machines).

**Test.** `nor_for_one_that_a_running_validator_proves_to_have_happened`, in `crates/tidemark/tests/disks/rewinds.rs`.
