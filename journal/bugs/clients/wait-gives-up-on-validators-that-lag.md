# `--wait` failed on a kept receipt while validators had yet to fetch its batch

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The old committee was down for 10 s after its last batch, which the newcomers lacked. `verify --wait` said at once
that no validator has the entries, and exited with 1.

**Cause.** A validator that is merely behind answers `unknown`, which was taken to be for good.

**Fix.** That ends the wait only once f + 1 validators are `ready`, and so have fetched all that they can.

**Cost.** If the entries are lost and the operators have not yet given them up, `--wait` says so once, and goes on waiting.

**Test.** `waiting_for_a_receipt_outlasts_validators_that_have_yet_to_fetch_its_batch`, in
`crates/tidemark/tests/operators/wrong_answers.rs`.
