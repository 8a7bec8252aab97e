# An observer took the folder of a leaver that was still in office

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A change had only been announced when a leaver's operator ran `tidemark observer` on its folder. That validator could never start again.

**Cause.** Our own fix, `91df9b9c`, went by the newest known era, which need not have begun.

**Fix.** The folder must also hold a batch of the era that the key is not in. It costs nothing.

**Test.** `an_observer_serves_a_leavers_folder_but_never_takes_a_sitting_validators`, in `crates/tidemark/tests/operators/leavers.rs`.
