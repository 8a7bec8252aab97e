# Settings that worked were refused once the disk was new

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After one validator had replaced another, a founder listed the present committee under `[peers]`, and
ran well. On an empty data folder it refused to start, for want of an address for the validator that had left.

**Cause.** The addresses were checked against the newest committee on the disk, and an empty disk knows only the
founders.

**Fix.** The check is left out if the key folder says that this committee's era is over.

**Cost.** On that one start, a missing address is not reported at once.

**Test.** `settings_that_list_the_present_committee_work_on_a_new_disk_too`, in
`crates/tidemark/tests/operators/mistakes.rs`.
