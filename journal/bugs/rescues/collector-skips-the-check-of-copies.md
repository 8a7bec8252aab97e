# Whoever collected a rescue could skip the check of copies

**Status:** fixed.  **Found by:** a review, and then a tester on real processes.

**How it showed.** Three disks were lost, and the good one signed last. `rescue submit` refused for lack of copies, but
the log took the same signatures when they were posted to it. It then lost its parcels, the good disk started late, and
a receipted vote was `absent`.

**Cause.** Only the command counted the copies, from lists that nobody had signed.

**Fix.** A signer now leaves with the log what it has copied too, as signed deposits. The log takes a rescue only once a
quorum of its signers has left each one's submissions.

**What was weighed.** Signing the lists within the rescue would change what every released client verifies.

**What was wrong with that.** The log could not count the copies of a forked lane's second branch, and `--trust-folder` waived the check.
[Signed testimonies](collector-skips-the-rest.md) have replaced it.

**Test.** `a_collector_cannot_skip_the_check_of_copies_by_posting_the_rescue_itself`, in
`crates/tidemark/tests/disks/rescue.rs`.
