# An anchor log that was put back to before a rescue could take the batches that the rescue replaced

**Status:** fixed.  **Found by:** a review.

**How it showed.** A snapshot of the log's whole volume, from before a rescue, is put back. No validator that knows of the rescue
reaches it for 3 s, but one that slept through the rescue does. The log took that one's batches, and served them. It would also take a rescue that had been called off.

**Cause.** The log sees just what it would see after a plain restart. It assumed a restart, so that the one validator whose disk has
survived could save its last batches in it before a rescue.

**Fix.** The log assumes nothing. On any folder it takes a batch only once a quorum has answered its roll call, and a rescue only once it is ready. That loses no batch: a
rescue needs a quorum of signers too, and each attempt to sign answers the roll call. Until then `rescue sign` says to try again, and does not
propose to give anything up.

The operator can tell the log that it has merely restarted, with `--trust-folder`, and it then does as it used to. That word is for one start, so
`anchor.toml` cannot give it. For the same reason, saved handovers stand in for a quorum only on a folder on which the log has yet to be ready.

**Cost.** A log that restarts while no quorum can reach it anchors nothing until one does, or until it is given the flag. During a change of validators that is a quorum of
the new committee. If a rescue comes then, the first signers are refused and sign again, as after the loss of the log's disk. If the log restarts between signing and submitting, a quorum signs again. Validators of releases without a roll call never answer,
so an upgrade from those needs the flag too. At first this fix [let a rescue give up too much](give-up-before-the-log-can-take-copies.md).

**Test.** `a_log_from_a_snapshot_takes_nothing_that_a_later_rescue_replaced` and the two after it, in `crates/anchor/tests/anchor_log/roll_calls.rs`;
`a_restarted_log_takes_a_lone_survivors_batches_once_a_quorum_has_tried_to_sign`, in `crates/tidemark/tests/disks/rewinds.rs`. The tests in which
a restarted log takes batches without a quorum now start it with the flag, and check all that they did.
