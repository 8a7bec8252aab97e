# A new connection's stated wait was forgotten

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A request that would wait 12 s was admitted, and told `busy` after 2.8 s. That took only a queue, and a new connection.

**Cause.** Such a request borrows from a fund that other new connections need. So the API put it in the shorter line, by dropping its stated wait.
That did little harm until [we began to enforce the default wait](bundles-of-six-wait-unseen.md), in `28b9ab64`. [Our own journal](../../waiting-room.md#one-goal-for-all-and-waits-that-hold) had warned of it.

**Fix.** If the shorter line turns it away, at the door or later, the request queues in the other for the rest of its wait.

**Cost.** It joins the back of that line.

**Test.** The outside scenes `room` and `room-light`. Its unit test went with the two lines, which [one queue](../../one-queue.md) replaced.
