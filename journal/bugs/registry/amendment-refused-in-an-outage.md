# No validator took an amendment during an outage

**Status:** fixed.  **Found by:** a test.

**How it showed.** With two of four validators down, `registry apply` failed with "Connection refused", and no validator held its revocation.

**Cause.** A validator judged an amendment only while it heard a quorum. The test had passed because the command was quicker than the validators' noticing the loss.
Once a read of the latest batch waited for its confirmation, it no longer was.

**Fix.** A validator that only lacks a quorum, and has all that the anchor log has, takes an amendment that is valid by its batches. It still says `recovering` in place of any refusal.

**Cost.** It may keep one that a batch which it lacks has made stale. The command goes by the batches, and says so.

**Test.** `registry_apply_can_be_run_again_after_it_was_interrupted`.
