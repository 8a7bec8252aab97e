# A fleet that was cut off or asleep failed a counted vote

**Status:** partly fixed.  **Found by:** a tester on real processes.

**How it showed.** Its link went down between a vote and the receipt, and returned after the late window. The vote ended in an error, and no later run mentioned it.

**Cause.** A try that began in time and ended after the window was the last. Only a resumed vote's fate was asked for.

**Fix.** The last try begins after the window. If that is refused as too late, the fleet [asks for the fate](fate-unproved-is-too-late.md).

**Cost.** In a long outage each vote is tried once more. If the link is still down then, its error says that it may have been counted, and giving it again finds out.
It is not left to the next run, which an hour's outage would burden with millions.

**Test.** `tests/known/cut-off-fleet-fails-a-counted-vote.py`. With a longer cut, `tests/known/longer-cut-still-fails-a-counted-vote.py` is expected to fail.
So is `tests/known/counted-vote-fails-without-a-quorum.py`, in which the last try gets `no_quorum`. That error does not even say that the vote may have been counted.
