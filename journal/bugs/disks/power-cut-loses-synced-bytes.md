# A disk that loses synced bytes in a power cut can make its validator contradict itself

**Status:** open, since no fix is possible.  **Found by:** a review of [an earlier fix](lost-log-end-forks-a-lane.md).

**How it shows.** A disk confirms a sync, and a power cut then takes those bytes and all later ones. If no peer that answers at the next start had seen them, the validator may sign a second parcel, and be barred.

**Why no fix is possible.** Take two runs. In the first, the power fails at every validator just before ours writes down a message, and one peer stays down. In the second, ours syncs the message,
only that peer hears it, and the same cut follows, in which the disk loses the write. Our disk and all who answer are the same in both.

Let f peers stay down. The first run then needs our validator, to resume within two epochs. So it takes part in the second too, and cannot know what it had said. A further sync would be lost likewise.

**Cost.** Such a validator counts among the f, so no batch or receipt is affected.

**Test.** `a_synced_group_that_a_power_cut_takes_with_the_note_of_the_end_is_missed`, in `crates/store/tests/store/wal.rs`, is expected to fail.
