# After a restart of the anchor log, a rescue replaced batches that signers or their observer still held

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The log had restarted without `--trust-folder`. In one run an operator signed with `--from` an observer and `--give-up-before` a later
epoch, and the observer's batches were replaced too. In another, a new committee had lost its disks just after a handover. The old committee's operators were told to give up their last two batches,
which were on their own disks.

**Cause.** A restarted log [takes nothing until a quorum has answered](snapshot-of-the-log-misses-a-rescue.md), and takes an old committee's last batches only with a header of the new
one, once that has begun. `rescue sign` took either refusal to mean that no copy was left.

**Fix.** Whatever its flags, the command signs nothing while the log lacks final batches and refuses them for one of those reasons, or while the signer's own disk has the log's next batch. It says whose
turn it is. A newcomer's operator who gives up its batches tells the log so at once. When a quorum has, the log asks for no later header.

**Cost.** Such a rescue takes one or two more rounds of signing.

**Test.** `nobody_gives_up_batches_that_a_restarted_log_cannot_take_yet_from_their_observer` and
`a_rescue_keeps_the_last_batches_of_those_who_left_although_no_later_header_proves_them`, in `crates/tidemark/tests/disks/rewinds.rs`.
