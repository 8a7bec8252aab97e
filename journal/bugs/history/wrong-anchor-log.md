# Batches were deleted on the word of whatever answered at the anchor log's URL

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Validators with `keep_epochs` were pointed at a trial network's log, or at a validator's API. They
deleted batches that no log had, and the real log could then never begin.

**Cause.** The log's header was verified only if it was beyond the validator's own chain, and nothing looked at the server's
genesis or kind.

**Fix.** Each question for news begins with the server's status, which must be an anchor log's with this genesis. Anything
else counts as a log that is down, and draws a warning at once. The log's header is always verified, and one that
contradicts a recent batch of ours lets nothing be deleted.

**Cost.** One more request and one more check of signatures each epoch.

**Test.** `nothing_is_deleted_on_the_word_of_another_networks_log_or_of_a_validator`, in
`crates/tidemark/tests/disks/logs.rs`, and `nothing_is_deleted_for_a_header_of_the_log_that_does_not_verify`, in
`crates/protocol/tests/eras/backups.rs`.
