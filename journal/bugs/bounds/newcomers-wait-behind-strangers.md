# A flood from many addresses delayed a newcomer's introduction

**Status:** fixed.  **Found by:** a review.

**How it showed.** Strangers called a validator's peer port from over 512 addresses. A newcomer's news of a handover then took about 8 s to be
heard, and now and then over 30 s.

**Cause.** The listener has missed the handover, so it cannot tell the newcomer's key from a stranger's until it has checked the news. It checked only
40 a second, to spare the state machine, so strangers could form a queue.

**Fix.** A stranger's news is checked at once on the network thread, and dropped unless it has a new handover that is properly signed. The check costs about as
much as a few handshakes, and the thread makes one for each call that it answers, so no queue forms. The lines in which addresses took turns are gone.

**Cost.** A flood of calls with forged news gets more of the network thread's time. The links have a turn between any two checks.

**What is left.** A validator cannot keep [a socket](../../inlets.md) for a key that it has never heard of. So a flood of packets still drops a share of a newcomer's, and it
calls until one call gets through. One validator that stayed brings the same news by its own socket, and so does the anchor log.

**Tests.** `nor_does_a_newcomer_wait_behind_strangers` and `a_flood_from_more_addresses_than_slots_costs_a_newcomer_no_introduction`, in `crates/node/src/peers/crowds.rs`.
The first could not pass as it was written: its newcomer sent one byte, as the strangers did, so nothing could have told them apart. It now sends a real handover, and they send forged ones.
