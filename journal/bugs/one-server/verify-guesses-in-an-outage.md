# `tidemark verify` called a good receipt invalid, or not anchored, when no server could tell it

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The founders had left, and the anchor log was down. A receipt of the new committee was "not valid", even with `--wait`. And
with the log down or empty, an old receipt's epoch was "not anchored yet", although the validators had deleted it, which they do only once it is.

**Cause.** The command took silence for proof that there was no later era, and no anchored batch.

**Fix.** A signature that fails counts as forged only if the log, or a header that leaves the present epoch open, shows that no era is missing.
Otherwise the command exits with 3, or waits. If f + 1 validators say `not_kept`, it says so. While the log is being refilled it still exits
with 3, but says only that no server shows the batch to be anchored.

**Cost.** In such an outage, a real forgery gets status 3 too, and not 1.

**Test.** `nor_is_it_invalid_while_no_server_answers`, in `crates/tidemark/tests/operators/wrong_answers.rs`, and
`but_not_once_f_plus_one_validators_have_deleted_its_batch`, in `crates/client/tests/hostile/one_word.rs`.
