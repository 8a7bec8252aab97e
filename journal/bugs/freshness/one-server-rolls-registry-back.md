# One server could pass off an old registry, or an old batch, as the latest

**Status:** fixed.  **Found by:** a review.

**How it showed.** `registry show` and `Client::membership` gave a registry from before a revocation, if the first
server to answer showed an old batch.

**Cause.** A header proves that a batch is final, and not that it is the latest. Asking for one of the last seven epochs
still left a rollback within those.

**Fix.** The header must be the last epoch's, or the newest of f + 1 validators whose URLs did not come from one of
them. Otherwise `membership` fails, and `registry show` prints what it has and exits with 3. `latest` asks every server
if the first one's batch is over an epoch old.

**Cost.** Each reading of the registry asks every validator for a header. In an outage `registry show` no longer exits
with 0.

**Test.** `nor_can_it_hide_the_last_batch_or_deny_a_name_that_the_batch_gave`,
`an_old_registry_is_not_believed_from_the_only_server_that_answers` and
`one_server_cannot_pass_off_an_old_batch_as_the_latest`, in `crates/client/tests/hostile/one_word.rs`.
