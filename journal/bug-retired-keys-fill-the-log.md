# A retired committee's keys can fill an emptied anchor log with forged old batches

**Status:** open.  **Found by:** a review.

**How it showed.** All founders were replaced, and the log then lost its disk. Someone with a quorum of the founders' keys
offered it another batch for epoch 0 before the validators had offered the real one. The log took it and served it. It then
never becomes ready, and records the real chain as a rival.

**Cause.** The log is refilled from epoch 0 on, and takes each batch on the signatures of its own era.

**What was tried.** The roll call makes the log wait for the present committee, and keeps it from calling itself ready on a
forged chain. But the answers prove only the handovers, and an old batch is tied to those by hashes that run backwards from
the end of its era. Two further designs were weighed, and not built. If f + 1 present validators had to vouch for each offer,
an observer or a single validator could no longer refill the log, and those are often the only ones that keep old batches.
If the log took each retired era's headers backwards first, it would need a second store and a second kind of offer.

**Cost.** Until the log is `ready`, only validators and your own observers should be able to reach it.

**Test.** `retired_keys_plant_no_batch_in_a_log_that_is_being_refilled`, in `crates/tidemark/tests/disks/logs.rs`.
