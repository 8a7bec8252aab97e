# Proof that the write-ahead log was damaged was thrown away

**Status:** fixed.  **Found by:** a review.

**How it showed.** A bad frame in the middle of the log was cut off with all that followed. The validator then relied on its peers
to notice what it had lost.

**Cause.** Every bad frame was taken for an append that a power cut had torn.

**Fix.** A frame is written only once the one before it is synced. So a sound frame anywhere after a bad one, or a later segment,
proves damage, and the validator counts as having forgotten. An empty file, `journal/damaged`, keeps the proof from before the log
is cut until that is written down.

**Cost.** Each start searches the unused end of the last segment. A validator with such damage sits out.

**Test.** `a_lost_sector_in_the_middle_of_the_last_segment_is_taken_for_damage`,
`damage_is_found_again_at_each_start_until_something_has_been_appended` and the control
`no_power_cut_during_an_append_is_taken_for_damage`, in `crates/store/tests/store/wal.rs`;
`a_validator_needs_no_peer_to_notice_damage_before_the_end_of_its_wal`, in `crates/tidemark/tests/disks/away.rs`.
