# A validator that had once replaced its disk said `recovering` after every restart, while any peer was down

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It had a hole that nobody could fill, and had long said `voting`. After a plain restart with one peer down it
failed `/readyz` until that peer came back.

**Cause.** The [cure for disks that are replaced in turn](../history/disks-replaced-in-turn.md) remembered only in memory that the
validator had finished recovering.

**Fix.** A small file, `refills`, says whether a lost disk is still being refilled.

**Cost.** Two small syncs for each lost disk.

**Test.** `a_validator_that_has_recovered_does_not_say_otherwise_after_a_restart_with_a_peer_down`, in
`crates/protocol/tests/eras/histories.rs`.
