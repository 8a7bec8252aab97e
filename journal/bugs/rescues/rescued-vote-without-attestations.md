# Rescued validators said `voting` while one disk had the only attestations

**Status:** fixed.  **Found by:** a review of [the fix for old headers](rescued-vote-without-outlines.md).

**How it showed.** Four changed their coin, and erased the old shares. Three lost their disks and were rescued. The fourth voted, but its URL was out of reach.
The three passed `/readyz` without the old coin's attestations, so the only disk that had them could go.

**Cause.** We spared the rescued on purpose. Every member must answer before such an attestation is given up, so one absentee would have kept the whole mesh unready.

**Fix.** They say `recovering` until each member that they hear as a peer has been asked for all that they lack. One that is down is awaited for 15 s, as for batches, and counts again when it returns.
The search used to stop at the first page that an absentee might have. It now goes ahead among the rest.

**A flaw in the first version** (`a0d90d2d`), which a tester found. It kept one set of absentees, by their numbers in the newest era. So a peer's restart, or a change of committee, made all the rescued unready
for a while. It now notes how far each member has been asked, by key.

**Cost.** If such an attestation is lost for good, a member that votes and whose URL never answers keeps the rescued from passing `/readyz`, until they set `without_entries`. They give receipts meanwhile.
A holder that is down is itself the fault: the others then say `voting`, [never `ready`](rescued-are-ready-without-attestations.md), and `tidemark status` exits with 3.

**Test.** `the_rescued_count_as_faulty_while_a_running_member_has_the_only_attestations`, and the next, in `crates/tidemark/tests/disks/rescued_attestations.rs`.
