# A short restart of an observer made the validators give up the entries that only it had

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a rescue with `without_entries`, the one observer that had a batch's entries was killed, and was back 4 s later. Every validator took the batch without them.

**Cause.** An observer asked what is wanted once an epoch, and first slept for one. Validators wait for two, so one missed round used up all the slack.

**Fix.** It asks four times an epoch, though at most once a second. With epochs of 12 s it can now be away for about 18 s.

**Cost.** Three more small requests in an epoch, from each observer to each validator. An observer that is away for longer came too late, until validators learned to [take entries back](observer-returns-too-late.md).

**Test.** `an_observer_that_is_away_for_an_epoch_still_offers_within_the_two_that_validators_wait`, in `crates/node/src/offering.rs`.
