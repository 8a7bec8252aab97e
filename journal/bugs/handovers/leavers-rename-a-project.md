# Whoever had the URLs of validators that had just left could give a name to another project

**Status:** fixed.  **Found by:** a review.

**How it showed.** With the anchor log down, a new client asked for the number of project 1000 by its name, and was told 7.

**Cause.** A number is believed from f + 1 validators, if a recent header shows them to be in office. "Recent" meant `window` + `late_window`
epochs. But the batch after that header can put others in office within `window` epochs.

**Fix.** The header must leave the present epoch open, under the era of the validators that are asked. Otherwise the client finds the number in
the amendments.

**Cost.** A new client downloads the amendments once the mesh is two epochs late, where that took six. It then waits for the last
epoch's batch before it calls a name unknown.

**Test.** `whoever_has_the_urls_of_validators_that_have_just_left_cannot_rename_a_project`, in `crates/client/tests/hostile/eras.rs`, and
`test_a_name_is_taken_on_the_word_of_validators_only_if_a_batch_shows_them_in_office`, in `clients/python/tests/test_one_liar_more.py`.
