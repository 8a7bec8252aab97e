# A command waited for an amendment that no running validator had

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** In an outage one validator took a revocation, and then crashed. The others returned, and the command waited
without sending it again.

**Cause.** The client settled for one copy when its patience ended, and sent another only in a new era.

**Fix.** It is sent again after each batch that has not applied it. Refusals of those copies are ignored, since an earlier one may
still win.

**Cost.** Up to f + 1 more copies an epoch on a sound mesh, while the command waits.

**Test.** `an_amendment_is_sent_again_to_validators_that_took_it_and_lost_it`, in `crates/tidemark/tests/operators/verdicts.rs`.
