# A vote that the registry refuses was held until its epoch

**Status:** fixed in `submit --key`.  **Found by:** a newcomer's trial.

**How it showed.** With ten minutes to compute, a vote with a revoked key, or a project's wrong number, failed only after ten minutes.

**Cause.** A number is not looked up, and a revoked key keeps its number. Only the validators' refusal told, and the vote is sent only once its epoch has begun.

**Fix.** Before it signs a vote that it will hold, the command asks one validator for the two records. If they look wrong, it proves the registry from the amendments, and fails if every edition that may judge the vote refuses it.
So a liar can cause a download, or hide a refusal until the epoch, but cannot stop a vote. The check is dropped when the epoch begins, or after 15 s.

**Cost.** Two small requests. A vote now fails that an amendment during the wait would have let in, as one for an unknown name always did.

**Why not in every client.** A crowd would make those requests for each vote. A fleet and the libraries still report such a refusal when they send the vote. Rust has `Submitter::check_before_holding`.

**Test.** `a_vote_that_the_registry_refuses_is_not_held_until_its_epoch`.
