# One vote over the allowance cost every second epoch

**Status:** fixed.  **Found by:** a tester on real processes, and a review.

**How it showed.** A key with an allowance of 64 got 65 votes into each batch. From the seventh epoch, all its votes were refused in every second one, although it owed 6 and 320 are tolerated.

**Cause.** Each batch was rounded up to whole allowances. Batches of one allowance or less were not charged at all, so they repaid a debt even when spent. And a debt went by the submitter's number, so a stolen key's outlasted its replacement.

**Fix.** A debt is kept in submissions, with the key that ran it up. A debtor is charged for every entry, and each epoch repays one allowance.

**Cost.** A debtor that goes on spending its whole allowance no longer pays anything off.

**Test.** `one_vote_too_many_is_a_debt_of_one_vote`, `an_allowance_that_is_spent_repays_nothing` and `a_new_key_owes_nothing_of_what_a_stolen_one_spent`, in `crates/protocol/src/debts.rs`.
