# The anchor log could anchor a replaced or a rival history

**Status:** partly fixed.  **Found by:** a review.

**How it showed.** In two ways, each after more than f faults:

1. `--trust-folder`, or its variable, was left in a service's file. A later start, on a snapshot from before a rescue, took the batches that the rescue had replaced.
2. The log's last batch was damaged, and its landmark lost. The log took the next batch of a rival history, and noticed only when it came to mend the damaged one.

**Cause.** Only the manual said that the flag is for one start. And the log checked that link after it had published the batch.

**Fix.** Once the log is ready, its stamp records that the flag is spent, until a start without it. A snapshot keeps that record.
A log with no last hash takes no batch until copies lead back from it to a sound one.

**What was weighed.** Removing the variable would leave the flag, which lasts just as well in a service's file. Mending forwards, from the last sound batch,
would take a copy on its signatures, which a retired committee can forge.

**Cost.** To give the flag for two outages in a row, start the log once without it in between. A log that has lost its last hash anchors nothing until some server
gives it the damaged batches, just as an empty one would not.

**What is left.** A tester on real processes put back a snapshot from before the flag was added, and the log believed it again. Its disks, settings and messages are then those of the
start for which the flag was meant, so [it must do the same](../../what-cannot-be-known.md#restored-machines). Only a flag that names its date would differ. That would not be the flag
of the released manual, which forbids both leaving it in place and giving it for a snapshot.

**Test.** `the_operators_word_is_not_taken_again_if_it_was_left_in_a_services_file`, `a_rival_history_that_follows_a_damaged_last_batch_is_recorded_and_mends_nothing`
and `a_log_that_lost_its_last_hash_goes_on_once_copies_lead_back_to_a_sound_batch`, in `crates/anchor/tests/anchor_log`.
Beside the first, `nor_on_a_snapshot_from_before_it_was_given` is expected to fail.
