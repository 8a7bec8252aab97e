# A fleet called a receipted vote failed, because an outage hid its fate

**Status:** fixed.  **Found by:** a newcomer's trial.

**How it showed.** With every server down at a cutoff, `submit --keys --wait` printed `FAILED: its fate is not known` and exited with 1. The vote was counted once they returned.
Also, a restarted fleet printed no fate until each of its resumed votes had a receipt, which takes ten minutes if one is held that long.

**Cause.** It asked for the fates once, with the client's 15 s of patience, and only after a whole group of votes had ended. The resumed votes are one group, whatever their epochs.

**Fix.** It goes on asking by the rule of `submit --key --wait`, which both now take from `waiting.rs`. It asks for an epoch's fates as soon as that epoch has ended.
If no server keeps the batch, it still prints an `error`, but says that the vote has a receipt, and exits with 3.

**A trial.** A fleet of 500 keys sent 9,000 votes to four validators, with epochs of 3 s, and every server was frozen for 30 s of that. Each of the 6,501 receipts was followed by one fate,
and in each epoch the fates `backed` were as many as the batch's backers. The other 2,499 were given during the outage, and failed as too late.

**A wrong guess.** The test first stopped the servers just after an epoch began, and expected `backed`. The fate was `late`, and rightly so, since that made the epoch void. It now stops them after two fifths of the epoch.

**Tests.** `a_fleet_waits_for_a_fate_through_an_outage_of_every_server` and `a_restarted_fleet_tells_a_fate_while_another_vote_is_held`. The exit with 3 has no test.
