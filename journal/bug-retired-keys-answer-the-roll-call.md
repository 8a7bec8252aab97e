# A retired committee's keys can answer an empty anchor log's roll call before any validator does

**Status:** open.  **Found by:** a review.

**How it showed.** The log starts on an empty folder, without `--handovers`. Someone with a quorum of the founders' keys answers its
roll call first, and says that there was never a handover. The log is then ready, and takes his batches.

**Cause.** The log knows only the genesis. All that it has seen is what it would see in a network whose founders are still in office,
where it must believe them. No rule can tell the two apart, and a wait only makes the forger cut the validators off for that long.

**What was tried.** [One honest answer](bug-retired-keys-fill-the-log.md) now keeps the founders from being counted, and rival
handovers stop the log with an error. With `--handovers` the forger can do nothing at all. The flag cannot be demanded, since an
empty log cannot know whether there has been a handover.

**Cost.** After a change of validators, start an empty log with `--handovers`.

**Test.** `retired_keys_that_answer_an_empty_logs_roll_call_first_plant_nothing`, in `crates/anchor/tests/anchor_log/retired.rs`.
