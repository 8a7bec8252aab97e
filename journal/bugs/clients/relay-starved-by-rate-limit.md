# A relay posted nothing under a provider's limit for each second

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With 500 credits a second, of which it needed 136, it posted 0 of 8 batches.

**Cause.** Any refusal ended the round, and the next round repeated the same burst.

**Fix.** A call that is over the limit is repeated after a second, or after `Retry-After`, for up to 90 s. The same scene now posts 8 of 8.

**Cost.** A provider whose daily allowance is spent is named in the log only after 90 s.

**Test.** "it waits out a rate limit that never lets a whole round through", in `contracts/test/relay.test.js`.
