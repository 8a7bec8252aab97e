# A tolerated debt locked a key out once it was assigned fewer projects

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A key with an allowance of 64 sent three epochs' votes late, and was then assigned one project. Every validator refused it, and named a wait of 34 epochs. No release had this bug.

**Cause.** [Keeping debts in submissions](debt-is-rounded-up.md) made under 3 of the old allowances into about 40 of the new.

**Fix.** When an allowance shrinks, the debt shrinks in proportion.

**Cost.** Part of such a debt is forgiven. Only the registrar can bring that about.

**Test.** `a_tolerated_debt_stays_so_when_the_key_is_assigned_fewer_projects`, in `crates/protocol/src/debts.rs`.
