# Newcomers that had missed the old committee's last batches said that they were ready, and denied them

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The newcomers were down while the old committee finished, and it was down when they started. For as long as
that lasted they said `not_final` of anchored batches.

**Cause.** A validator judged whether it was behind by its own peers, who were all equally behind.

**Fix.** A validator says `behind` while it lacks an overdue batch of an earlier committee. It goes on giving receipts.

**Cost.** If the old committee's last batches take over 1.5 s, newcomers fail `/readyz` until they have them.

**Test.** `newcomers_that_lack_the_old_committees_last_batches_do_not_deny_them`, in `crates/protocol/tests/eras/stragglers.rs`.
