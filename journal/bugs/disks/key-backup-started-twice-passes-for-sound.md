# A key backup that had been started once let an old data disk pass for sound

**Status:** fixed, on file systems with times of birth.  **Found by:** an independent test of the rule for restored key folders.

**How it showed.** After a rescue, all the machines were lost and the log was down. Each operator started a key backup on an empty disk, and then brought back the data disk from before the rescue. Eight anchored epochs got second batches.

**Cause.** The first start noted that the key folder was a copy, by voiding its record of birth, and marked the empty data folder as lost. The second took a void record for one that had been dealt with.

**Fix.** A record is voided just before the data folder is stamped. One that is newer than that stamp was voided beside another data folder, so this one counts as lost too.

**Cost.** A crash between those two writes costs a sound disk, if its key folder had just been restored.

**Test.** `tests/known/run key-backup-started-twice-passes-for-sound`.
