# A change of committee was called expired, and then took effect

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** An outage spanned the expiry. A newcomer's `join` failed with "it expired". The validators returned, finished
their open epoch, and put it in office.

**Cause.** `join`, `amend` and `registry` compared the expiry with the clock, and validators compare it with the first epoch that
has no batch.

**Fix.** They all call `Client::check_expiry`, which needs an anchored header that is past the expiry with the number unused. A
final header would not do, since a rescue can reopen its epoch.

**Cost.** While the mesh or the anchor log is down, a command waits where it used to fail.

**Test.** `a_proposal_is_called_expired_only_once_an_anchored_batch_shows_it`, in `crates/tidemark/tests/operators/verdicts.rs`.
