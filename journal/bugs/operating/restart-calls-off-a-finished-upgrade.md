# A validator that was down at the switch called off an upgrade that the others had completed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The two releases had one format between peers. A validator started 1.3 epochs after the switch, logged that the upgrade was off, and stayed on the old release for good.

**Cause.** A start goes by the turn, which was the old program's. One batch then settled the matter, although between such programs a batch does not show what the others run.

**Fix.** The old program gives way to the new one once more, in that one's next turn, and gives up only if it comes back from that try.

**Cost.** A release that passes its check and then fails is tried twice. A second crash, within the epoch of that try, still calls the upgrade off.
So does the first if the old program is `30db6329`, which decides for itself. `upgrade --now` mends both.

**Test.** `between_programs_that_speak_alike_it_gives_up_only_after_another_try`, in `crates/node/src/upgrade/rule/tests.rs`.
