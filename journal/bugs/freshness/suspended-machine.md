# A machine that had been suspended answered from before its suspension

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** For half a second after it woke, it said `ready`, denied anchored batches, and judged submissions by its old
registry.

**Cause.** A pause was noticed by the steady clock alone, which stands still while a machine is suspended.

**Fix.** A gap of 1.5 s in the wall clock counts as a pause too. While the wall clock is far ahead of the mesh's, no refusal is
final unless the submission's epoch is open here.

**Cost.** A wall clock that steps forward makes a server say `behind` for 1.5 s. It goes on giving receipts.

**Test.** `a_suspended_machine_gives_no_final_refusal_by_its_old_registry`, in `crates/protocol/tests/eras/histories.rs`, and
`one_that_was_suspended_goes_by_no_status_from_before`, in `crates/node/src/api/tests/behind.rs`.
