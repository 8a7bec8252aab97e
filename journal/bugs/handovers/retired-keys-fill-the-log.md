# A retired committee's keys could fill an emptied anchor log with forged old batches

**Status:** fixed.  **Found by:** a review.

**How it showed.** All founders were replaced, and the log then lost its disk. Someone with a quorum of the founders' keys
offered it another batch for epoch 0 before the validators had offered the real one. The log took it, served it, and never
became ready. With those keys he could also answer the roll call as the founders, or show it a rescue that undid the handover.

**Cause.** The log is refilled from epoch 0 on, and took each batch on the signatures of its own era. But an old batch is proved
only by hashes that run backwards from a later one. The roll call counted any committee, even one that was shown to have retired.

**Fix.** The log takes a retired committee's batch only if it has *pinned* its hash: headers, shown last first at `/v1/headers`,
lead back to it from a handover or from the present committee's first header. Anyone may show them, so one observer can still refill
the log, and a forger can place nothing that would have to be taken out again. The roll call counts only the newest committee that
any answer proves, and no later answer can undo what a quorum of it has agreed.
[An empty log that hears the forger first](retired-keys-answer-the-roll-call.md) still needs `--handovers`.

**Cost.** A new route. A refill reads the retired committees' batches twice, and the log holds about 80 bytes for each until it is ready. A log
that is emptied during a handover anchors the old committee's last batches only once it hears the new one.

**Test.** `retired_keys_plant_no_batch_in_a_log_that_is_being_refilled`, in `crates/tidemark/tests/disks/logs.rs`, and
`a_forger_neither_fills_an_emptied_log_nor_keeps_it_from_being_filled` and its neighbours, in `crates/anchor/tests/anchor_log/retired.rs`.
