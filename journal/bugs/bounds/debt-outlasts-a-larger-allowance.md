# A key was refused for a debt that its new allowance should have tolerated

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** In seed 7021190, with six validators, a key ran up a small debt under a quota of one. A new committee raised the quota to 64, but the key still got `over_quota` in that committee's first epoch.

**Cause.** A debt of `late_window` + 1 allowances is tolerated. The desk measured that by the allowance of the last batch, and so learned of a larger one a batch too late. Assigning a key more projects did the same.

**Fix.** It measures by the key's present allowance, if that is larger.

**Cost.** One more look at the registry for each claim.

**Test.** `a_debt_is_tolerated_as_soon_as_a_larger_allowance_makes_it_small`, in `crates/protocol/src/debts.rs`.
