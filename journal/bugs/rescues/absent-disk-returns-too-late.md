# Submissions that only an absent operator's disk holds are never listed if it returns after their window

**Status:** open.  **Found by:** the outside check.

**How it showed.** Three operators lost their disks, and rescued the mesh `--without-the-rest`. The fourth came back more than
`late_window` epochs after the mesh had stopped, which is 48 s by default. The submissions that only its disk held were never listed.

**Cause.** A claim can be listed only in its own epoch and the `late_window` epochs after it. Those batches are final by then.

**What was tried.** A disk that returns sooner [now has them listed as late](absent-disk-breaks-receipts.md). Listing them
later would turn a lost submission into a wrong answer. The batches of a claim's window prove to any reader that it is `absent`
for good, and `tidemark verify` accepts that proof. So no fix is possible once the mesh has gone on, and the only cure is not
to go on without that disk.

**Cost.** `rescue submit` refuses to go on without every operator, unless it is given `--without-the-rest`. An operator who cannot run
a validator can still sign, which leaves its submissions with the anchor log. Submitters can prove the broken promise with their receipts.

**Test.** `and_also_if_that_disk_returns_after_its_window`, in `crates/protocol/tests/eras/aftermath.rs`, is expected to fail.
