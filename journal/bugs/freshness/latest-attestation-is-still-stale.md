# A validator that had just caught up gave an old attestation as the latest

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After 20 epochs away, it answered `/v1/batches/latest/attestation` with epoch 2 for about 2 s,
although epoch 23 was attested.

**Cause.** [The first fix](stale-latest-attestation.md) made sure of the batches, but not that their attestations had
been gathered.

**Fix.** It says `recovering` if it lacks the attestation of a later anchored batch whose epoch ended over 5 s ago.

**Test.** `nor_does_one_that_has_caught_up_but_has_yet_to_gather_the_later_attestations`, in
`crates/tidemark/tests/disks/attestations.rs`.
