# 445 lost bytes made an honest validator fork

**Status:** fixed, but for a loss in a power cut.  **Found by:** a tester on real processes.

**How it showed.** The last bytes of a validator's write-ahead log were zeroed, while the one peer that had heard that parcel was paused. It restarted as `ready`, signed another parcel, and was barred.

**Cause.** Damage was noticed only if a sound frame followed it. A lost last frame looks just like one that a crash has torn, and must not count as damage, or a power cut of the whole mesh would make everyone sit out.

**Fix.** After each sync, the log's end is written to a second file. A log that is shorter than that is damaged, so its validator sits out. A folder without the file opens as before.

That file is not synced, which would double every wait for the disk. Nor can it share the log's sync, since it could then get ahead of the log.
So [one case is left](power-cut-loses-synced-bytes.md): a power cut in which the disk also loses what it had synced in the last half minute. Only the peers can tell of that.

**Cost.** One small write for each sync.

**Test.** `the_loss_of_the_last_synced_bytes_is_taken_for_damage`, in `crates/store/tests/store/wal.rs`.
