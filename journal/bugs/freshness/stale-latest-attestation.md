# A server that might be behind gave an old attestation as the latest

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator and an observer restarted alone after 80 epochs. Both gave epoch 3 for
`/v1/batches/latest/attestation`, although epoch 84 was attested.

**Cause.** That route asked whether the server was up to date only if it had found nothing.

**Fix.** It says `recovering` unless the server is up to date, and knows where the anchor log ends.

**Cost.** The route fails while the log is out of reach.

**Test.** `a_server_that_may_be_behind_the_mesh_or_the_log_calls_no_attestation_the_latest`, in
`crates/tidemark/tests/disks/attestations.rs`.
