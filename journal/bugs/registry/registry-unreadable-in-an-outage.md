# The registry's commands failed at once if no server called its last batch the latest

**Status:** fixed.  **Found by:** a review.

**How it showed.** In an outage that [begins while a batch is being signed](../freshness/signer-denies-the-last-batch.md), validators say `recovering` for
the latest batch. If the anchor log was out of reach, or not ready and empty, `registry apply` and `registry show` failed, and so did looking up a name.

**Cause.** They need only some final header, but asked validators for none except the latest.

**Fix.** A server that says `recovering` is asked for the last header that it holds. That is never taken for the latest. So `show` says that the
registry may have changed, and `apply` offers its amendment, which validators refuse if the registry has.

`registry_apply_can_be_run_again_after_it_was_interrupted` could fail by chance in the same state. It stopped two validators without waiting until the
log had heard a quorum, and the other two then rightly take no amendment. It now waits for that.

**Cost.** Two more small requests to each such server.

**Test.** `the_last_registry_is_read_although_no_server_calls_its_batch_the_latest`, in `crates/client/tests/hostile/one_word.rs`, and
`the_registry_is_shown_as_maybe_old_while_no_server_names_the_latest_batch`, in `crates/tidemark/tests/operators/wrong_answers.rs`.
