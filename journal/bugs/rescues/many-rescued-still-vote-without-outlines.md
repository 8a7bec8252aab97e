# A quorum of rescued validators gave up headers that the last good disk had

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** As in [the earlier bug](rescued-vote-without-outlines.md), but six of seven lost their disks. They said `voting`, so the only disk with the old headers could go.

**Cause.** An outline was given up once a quorum of the others denied it. After a rescue, those are the other new disks. Among four that is everyone, so the earlier fix's test passed.

**Fix.** For an outline from before a rescue, every other member must deny it, unless the operator has set `without_entries`.

**Cost.** If such an outline is lost for good, an absentee keeps new disks `recovering` until then.

**Test.** `after_a_rescue_a_quorum_of_new_disks_does_not_speak_for_the_last_good_one`, in `crates/node/src/outlining/losses.rs`.
