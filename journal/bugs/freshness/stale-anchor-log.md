# A wiped or restored anchor log denied anchored batches, and said that it was ready

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** Until validators had refilled it, the log answered `not_final` for batches that it had once served, named
an old one as the latest, and answered 200 on `/readyz`.

**Cause.** The log took itself for the authority on what is anchored, whatever its disk had been through.

**Fix.** At each start it holds a roll call, and answers `recovering` until a quorum has signed that they are no further
than it is. A liar that claims too much is merely not counted. So that a plain restart needs no quorum, the log stamps its
folder with what a copy cannot keep, and on its own folder waits only 3 s. A snapshot of the whole volume keeps the stamp,
and is noticed only if more than f validators answer in that time.

**Cost.** A new route and signature, and two requests a second from each validator. After a restart, anchoring resumes up to
half a second later, or 3 s later without a quorum. A log whose folder was moved is not ready until a quorum has reached it.

**Test.** `an_emptied_log_denies_nothing_until_it_is_full_again_although_it_restarts_meanwhile` and its neighbours, in
`crates/anchor/tests/anchor_log/roll_calls.rs`, and `an_emptied_log_denies_no_batch_while_the_validators_are_away`, in
`crates/tidemark/tests/disks/logs.rs`.
