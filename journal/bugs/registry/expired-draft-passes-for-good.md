# An expired draft was called ready while the anchor log was down

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `registry review` and `amend show` said "It has all that it needs", and both `submit`s then waited in silence.

**Cause.** [An earlier fix](../handovers/join-says-expired-then-applied.md), 8c124ebb, let only an anchored batch show expiry, and took "cannot tell" for "not expired".

**Fix.** There is a third verdict: its time is up, but it may still be applied if it was handed in. The commands fail with that, and one that is
waiting does 15 s after the final batches have passed its time. Likewise, a command that reports an amendment as applied first waits for its anchoring, or says that it lacks that.

**Cost.** With a log that answers but lags, each amendment takes 4 s longer. With none, the command still succeeds, since a revocation must not wait for the log.

**Test.** `without_the_anchor_log_no_command_claims_what_only_it_could_show`.
