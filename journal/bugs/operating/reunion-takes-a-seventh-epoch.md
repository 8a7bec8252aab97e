# After faults in an upgrade, the honest may need a seventh epoch to reunite

**Status:** open.  **Found by:** the rule's model, when a change to it shifted its draws.

**How it shows.** The model has f liars, and crashes, pauses and cuts around the switch. Once those end, its test gives the honest six epochs to vote in one format again.
Its 3,000 seeds pass. Of 12,000 other schedules, five took up to one epoch more. All five did reunite, and none was split for good.

**Cause.** Not known. The rule for those schedules is that of `428e5a6f`.

**Test.** `so_do_they_within_six_epochs_under_ten_times_as_many_seeds`, in `crates/node/src/upgrade/rule/schedules.rs`, is expected to fail.
