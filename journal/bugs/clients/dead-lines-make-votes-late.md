# Lines that were long dead made a fleet's timely votes late

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A fleet of 2,000 keys was given the 50 blocks that it had missed, and then the present one. None of that block's 6,000 votes counted.

**Cause.** It saved, signed and sent 276,000 votes that were past their late window, and read no more lines meanwhile.

**Fix.** If the clock calls an epoch dead and a verified header agrees, its votes fail as `too_late` before they are saved. A key that has voted in that epoch goes the old way, so it still gets its receipts.

**Not chosen.** Going by the clock alone would lose every vote of a machine that is a minute ahead.

**Cost.** One look at the validators, which in an outage holds the input for up to 2 s in every 20. Dead votes are then sent as before. A vote that another program got listed no longer gets its receipt from a fleet after its window.

**Tests.** `a_vote_is_neither_saved_nor_sent_once_a_header_shows_its_window_closed`.
