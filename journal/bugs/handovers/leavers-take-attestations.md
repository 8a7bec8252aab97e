# Leavers took an earlier handover's attestation with them

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A whole committee was replaced, and the leavers stopped when the guide said so. None of four
newcomers had the attestation of an earlier handover, which every new contract needs.

**Cause.** Leavers waited for their last batch's attestation, and newcomers copy the newest first.

**Fix.** The erasure of the share, which is the sign to stop, awaits a quorum of the newest committee that serves every
whole signature that the leaver holds.

**Cost.** Leavers run for longer.

**Test.** `a_share_is_erased_only_once_a_quorum_serves_its_attestations`, in
`crates/tidemark/tests/disks/attestations.rs`.
