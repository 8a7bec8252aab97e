# After a rescue, a fleet reported another key's receipts

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two keys were added again in another order. One was told `backed` for votes that no batch listed.

**Cause.** The fleet had its own memory of numbers, which outlived a rescue.

**Fix.** That memory is gone. Numbers come from the client, and a vote is looked up again if a rescue becomes known while it is sent.

**Cost.** One look-up after a rescue.

**Tests.** None in this repository yet.
