# With syncs of 2 s, votes are refused as `no_quorum`

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** In the scene `disk-slow-all-2000`, 90 votes got that code although every link was up. With syncs of 1 s, 3 of 354 did in one run on a starved machine, and none in five other runs.

**Cause.** Not found, and no fix has been tried. The checker does not judge that code there.

**Test.** None.
