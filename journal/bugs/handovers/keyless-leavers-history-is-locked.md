# No program could open the data folder of a validator that had lost its key

**Status:** fixed.  **Found by:** an independent test of the operator's tools.

**How it showed.** The one validator that kept everything lost its key, and was replaced. `tidemark observer --data-dir` refused its folder as another key's, so the only copy of the old entries could not be served.

**Cause.** An observer took a validator's folder only if that folder showed the handover, and a batch of the successors. A validator that is replaced because it is dead has stored neither.

**Fix.** The observer also asks the anchor log for both, and verifies them. It still never takes the folder of a sitting validator.

**Test.** `an_observer_serves_the_folder_of_a_validator_that_was_replaced_because_its_key_was_lost`, in `crates/tidemark/tests/operators/leavers.rs`.

**Cost.** None. The log must be in reach for that first start.
