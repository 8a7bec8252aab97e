# Whoever collected a rescue could skip its other checks

**Status:** fixed.  **Found by:** a review.

**How it showed.** `rescue submit` refused signers whose key folders were too old, or who lacked one branch of a forked lane. The anchor log took the
same signatures when they were posted to it. With `--trust-folder` it counted no copies at all.

**Cause.** [Our first fix](collector-skips-the-check-of-copies.md) gave the log a check of its own, which guessed from the deposits what each signer held.

**Fix.** A signer gives the log a signed *testimony* before it writes its file. The log and the command judge those by one function, and the log's own check is gone.
Only f + 1 signers can waive the copies, so nobody is told to give `--trust-folder` for that.

**What was weighed.** Demanding a testimony with each signature would stop an emptied log from taking old rescues. So a signer whose testimony the log has lost
passes. Such a log first holds a roll call, and signing again to answer that also repeats the testimony. A collector can still leave out f signers, as
`--without-the-rest` does: if the log demanded every signature, one liar could prevent any rescue.

**Cost.** `rescue sign` needs a log of this release. If a signer lies about its parcels, the others sign once more, with `--without-copies`.

**Test.** `a_rescue_waits_until_more_than_f_others_have_copied_the_branch_of_a_forked_lane` and
`nor_can_one_that_tells_the_anchor_log_so_once_more_than_f_signers_agree_to_go_on`, in `crates/tidemark/tests/disks/rescue.rs`, and
`signers_whose_key_folders_are_older_than_the_log_must_give_up_what_they_cannot_know`.
