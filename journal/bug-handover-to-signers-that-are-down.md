# `amend submit` handed over to validators that had gone down since they signed

**Status:** fixed.  **Found by:** a review.

**How it showed.** A newcomer signed, and was then stopped. `amend submit` gave no warning, and put it in office. Two such leave a committee
of four with no quorum, and for good if they have lost their disks too.

**Cause.** [An earlier fix](bug-handover-to-lost-disks.md) asked every validator of the next committee, but took a signer that gave no answer at its word.

**Fix.** If the amendment brings a new coin or version, any validator of the next committee that does not answer counts as benched. Any other amendment
keeps the same validators as they are, so one that is down is no new fault.

**Cost.** Whoever submits must be able to reach each of those validators' APIs, or give `--allow-benching`.

**Test.** `and_so_does_one_that_has_gone_down_since_it_signed`, in `crates/tidemark/tests/operators/key_folder.rs`.
