# A validator that had been away refused good submissions for good, by its old registry

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** Keys were added and replaced while a validator was paused or cut off. As it came back it said
`unknown_submitter` or `bad_signature`, and clients gave up. Refusing while f + 1 peers are ahead was not enough: it still failed
about once in ten runs.

**Cause.** The first heartbeats that arrive after a pause are as old as the pause. They made a quorum, and showed nobody ahead.

**Fix.** An epoch's registry is fixed when it opens. So a refusal by the registry is final only if the epoch that would carry the
submission is open here, or if a quorum has just shown that nobody is ahead. Otherwise it is `recovering`.

**Cost.** A bad submission may have to be sent again before it gets its final refusal.

**Test.** `old_heartbeats_do_not_lead_to_a_final_refusal_by_an_old_registry` and
`a_validator_that_is_behind_gives_no_final_refusal_by_its_old_registry`, in `crates/protocol/tests/eras/histories.rs`.
On real processes: `a_validator_that_slept_through_a_change_of_key_does_not_refuse_the_new_key_for_good`, in `crates/tidemark/tests/disks/returns.rs`.
