# A liar whose URL is all that a reader knows can show it a rescue that was called off

**Status:** open.  **Found by:** a review.

**How it showed.** A quorum signed a rescue, but the anchor log never took it. A liar kept the files. A client that started from the liar's URL
was given a false log, which served that rescue. The client then called good, anchored batches replaced. By reading, the Python client does the
same, and an observer drops those batches. None of them accepts a false batch or receipt.

**Cause.** Only the log can say that a rescue has happened, and such a reader knows no log but the one that it was told of.

**What was tried.** `tidemark verify` and `check_promise`, which give verdicts, now [say that they cannot tell](bug-commands-trust-a-named-log.md).

**Why the other reads must still fail.** Take two runs. In one the rescue was called off, and the server lies. In the other the log has taken it, the
server is honest, and the rescued mesh has yet to make a batch. The reader can be sent the same bytes in both. A reader that goes on trusting the
old batches in the first therefore trusts replaced ones in the second, where nobody lies. So it must let them go in both. Only the
name of the error could be more modest.

**Cost.** Use a `mesh.json` that names the real log. An observer that was misled needs a new data folder, which it fills from the validators.

**Test.** `a_log_that_one_validator_names_cannot_void_a_batch_with_a_rescue_that_was_called_off`, in `crates/client/tests/hostile/eras.rs`, is expected to fail.
