# Late votes were taken while timely ones queued

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Behind a queue of 1.7 s, 100 late votes were all taken if their request also held an unsigned item for a far epoch, or if it stated a wait and the queue's requests did not.

**Cause.** A whole request was judged by its highest epoch, before any screening, and by its own line alone.

**Fix.** Each claim is judged by its own epoch, once it is screened. A late one needs both lines to be clear.

**Cost.** A request that mixes late and timely votes may now be refused in part.

**Test.** `a_late_vote_passes_a_queue_neither_in_the_other_line_nor_beside_a_timely_one`, in `crates/protocol/src/epoch/tests/room.rs`.
