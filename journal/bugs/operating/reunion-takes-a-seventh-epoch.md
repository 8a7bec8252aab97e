# After faults in an upgrade, the honest may need a seventh epoch to reunite

**Status:** open.  **Found by:** the rule's model, when a change to it shifted its draws.

**How it shows.** The model has f liars, and crashes, pauses and cuts around the switch. Once those end, its test gives the honest six epochs to vote in one format again.
Its 3,000 seeds pass. Of 12,000 other schedules, five took up to one epoch more. All five did reunite, and none was split for good.

**Causes.** We traced 12 such schedules among 27,000. In 11, a validator was paused while it started. It took that for a slow start, and so went by turns of three or nine epochs.
With the pause left out of that measure, one schedule remained. There the last batch held the honest in the new format for two epochs, and liars who linked but did not vote for a long turn after that.

**Why it is not fixed.** A process cannot tell a pause from a slow start by the clock, and one that really is slow never meets the rest in short turns.
It could remember its earlier starts, but `428e5a6f` runs half of the turns, and would drop that from the record.

**Test.** `so_do_they_within_six_epochs_under_ten_times_as_many_seeds`, in `crates/node/src/upgrade/rule/schedules.rs`, is expected to fail.
