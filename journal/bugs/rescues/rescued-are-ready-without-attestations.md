# Rescued validators said `ready` while an absent disk had the only attestations

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Six of seven lost their disks after a change of coin, and held a rescue without the seventh. All six said `ready`, although none had the handover's attestation.

**Cause.** A quorum's word that it has none [was taken as proof](../handovers/ready-before-attestations.md) that none exists. That holds only if at most f disks are lost.

**Fix.** For epochs from before a rescue, every member must answer, unless the operator has set `without_entries`.

**Cost.** If such an attestation is lost, validators say `voting` until then.

**Test.** `tests/known/rescued-are-ready-without-attestations.py`.
