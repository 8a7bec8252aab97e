# Leavers got their sign to stop before newcomers had the entries

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Four founders handed over to four newcomers on thin links, erased their shares and were stopped. Then
215 of 241 batches had their entries on no running server.

**Cause.** The erasure was the documented sign, and did not depend on what the newcomers held.

**Fix.** It awaits a quorum of the newest committee with complete histories, none of which wants our entries.

**Cost.** If too few successors keep as far back as a leaver, it erases once all are complete, and warns its operator to
keep the data folder.

**Test.** `nor_is_it_erased_until_a_quorum_has_a_complete_history`, in `crates/tidemark/tests/disks/attestations.rs`.
`crates/history/src/attesting/rules.rs` tries the rule on 2,000 schedules.
