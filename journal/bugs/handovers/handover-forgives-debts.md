# Any change of the council wiped out all debts

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A key was told `over_quota` until epoch 10. One limit was then changed, and in epoch 8 it got seven more allowances.

**Cause.** Debts belonged to a seat, and each era has a new one.

**Fix.** The process keeps them, and tells each seat. So the old era's last batches are charged in the new one too.

**Cost.** None. A validator still charges only for the epochs that it has had open, so a newcomer begins with no debts, like one that has restarted.

**Test.** `a_handover_forgives_no_debt`, in `crates/protocol/tests/eras/debts.rs`.
