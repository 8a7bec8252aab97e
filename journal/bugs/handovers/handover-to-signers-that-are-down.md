# `amend submit` handed over to validators that had gone down since they signed

**Status:** fixed.  **Found by:** a review. The outside checker found that the first fix refused too much.

**How it showed.** A newcomer signed, and was then stopped. `amend submit` gave no warning, and put it in office. Two such leave a committee
of four with no quorum, and for good if they have lost their disks too.

**Cause.** [An earlier fix](handover-to-lost-disks.md) asked every validator of the next committee, but took a signer that gave no answer at its word.

**Fix.** If the amendment brings a new coin or version, any validator of the next committee that does not answer counts as benched. Any other amendment
keeps the same validators as they are, so one that is down is no new fault.

**The first fix refused too much.** It let one validator that stays hold a handover back, merely by crashing after it had signed. Such a validator is a
fault already, and votes again when it returns. So the command now names it and goes on, if nobody is benched for another reason and a quorum is left.
The scenes `handover-down`, `-wiped` and `-asleep` of `tests/outside` showed this.

**Cost.** Whoever submits must be able to reach every newcomer and a quorum of the next committee, or give `--allow-benching`. The three scenes
`handover-newcomers-down-{half,all,more}` hand over to a committee that has no quorum running, which is this very bug. The submitter cannot tell a newcomer that
will return from one that has lost its disk, so no rule both passes them without the option and keeps a sound mesh from being stopped.

**Tests.** `and_so_does_one_that_has_gone_down_since_it_signed`, `a_validator_that_stays_cannot_hold_a_handover_back_by_going_down_after_it_has_signed` and
`signers_that_are_down_hold_it_back_if_they_would_leave_no_quorum`, in `crates/tidemark/tests/operators/key_folder.rs`.
