# A fleet and `submit --key` cancelled each other's vote

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A fleet had a receipt for one hash, and the same user's `submit --key` signed another. A fleet that was killed also resumed its hash after the command had signed another.

**Cause.** A fleet read the shared record of signed votes, but did not write it.

**Fix.** A fleet appends its votes to the record, and syncs it, before it saves or signs them. When it starts, it adds any that its store has and the record lacks. The first line for a vote wins.

If the record cannot be written, nothing new is signed. The command used to warn and sign if it was given a time, which would have left the bug on every full disk.

**Options.** The command cannot read the fleet's store, since only one process can open that. Locking the keys would bar a single vote for another project, and miss a copy of a key. We built neither.

**Cost.** 120,000 votes take 8.7 MB in the record, and each group that is saved takes one more sync. In three alternate runs on a busy machine, with no mesh running, a fleet saved them in 1.40, 1.21 and 1.18 s, where `20459948` took 1.15, 1.14 and 1.11 s. The new program was a development build, and the old a release build. A single `submit --sign-only` must read those lines, and took 0.11 s in place of 0.03 s. A user with no writable home must set `XDG_DATA_HOME`.

**Tests.** `a_fleet_and_a_single_vote_never_cancel_each_other` and `a_hash_that_cannot_be_recorded_is_not_signed`.
