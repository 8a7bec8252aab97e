# A lying proposer can make single epochs take over 3 s

**Status:** open.  **Found by:** the simulator.

**How it shows.** When a liar is the favourite, [that epoch's batch is slow](../../../docs/subset.md#what-it-can-cost).

**Cause.** Its lag counts against it only afterwards. [The order of favourites](../../favourite.md) makes such epochs rare. We have tried nothing further.

**Test.** None is expected to fail.
