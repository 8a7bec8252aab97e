# On thin links and a busy machine, receipts came long after their wait

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** The scene `room-thin-links` broke D79, and passed when it was played again on an idle machine. [The earlier checks](../../outside-checks.md) have both plays, and later ones. Every receipt was honoured.

**Cause.** Not found. Refusals came in time, so the delay is probably in the parcel's flight and not in the queue. No fix has been tried.

**Test.** Only that scene. It depends on the machine's load, so CI has no expected failure.
