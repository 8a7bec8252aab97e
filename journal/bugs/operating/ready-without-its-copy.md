# After a restore, a validator was ready for an upgrade that it could not make

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A data folder was restored from a backup after `upgrade --at`. The status said "4 of 4 ready", but that validator never switched, and dropped out of the mesh.

**Cause.** The plan is beside the key, and the next program's copy in the data folder. Nothing looked for the copy between the check and the switch.

**Fix.** Either program renews its own copy before it hands over. If the next one's is still missing at a start, the plan is marked as refused.

**Cost.** A start with an upgrade scheduled hashes both copies.

**Test.** `a_lost_copy_of_the_next_program_is_renewed_or_the_validator_is_no_longer_ready_for_it`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
