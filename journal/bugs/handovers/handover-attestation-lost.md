# Replacing disks in turn destroyed a handover's attestation

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With `directory` unset, f + 1 disks were replaced after a handover, each `ready` before the next. Two
signature shares of four were left, so a contract could never pass that handover: 0 of 44 batches were posted.

**Cause.** A validator erased its retired share once it had made its own signature shares. Those were on its disk alone.

**Fix.** A share is erased only once all its attestations are whole, and a quorum of the newest committee serves them.
[The design](../../keeping.md) has the options.

**Cost.** Without `directory` at a quorum, or with an epoch that can no longer be attested, the share is kept, with a
warning.

**Test.** `with_no_directory_every_batch_stays_attestable_through_a_handover_and_new_disks`, in
`crates/tidemark/tests/disks/attestations.rs`.
