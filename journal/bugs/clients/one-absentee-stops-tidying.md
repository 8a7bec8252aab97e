# One validator that was down kept a fleet from ever deleting a vote

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Its store had one receipt whose batch was pruned. With `--keep-votes 4`, it kept 120 of 120 later receipts.

**Cause.** Since `e6d2a583`, `not_kept` is for good only if every server says it, and tidying passed over an epoch only on such an error.

**Fix.** Passing over deletes no receipt, so it needs no proof. The servers are asked once. After an outage the epoch is tried again.

**Not chosen.** The first try (`6671830f`) spent the client's whole patience on each such epoch, and the tester's script still failed.

**Cost.** A liar that alone answers can make a run keep an epoch's receipts.

**Tests.** `a_deleted_batch_does_not_hold_the_tidying_up_however_patient_the_client_is`, `an_epoch_whose_batch_was_out_of_reach_is_tidied_after_the_outage`.
