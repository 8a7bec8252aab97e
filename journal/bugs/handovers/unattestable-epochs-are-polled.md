# Epochs that can never be attested were asked for every 2 s, for ever

**Status:** fixed.  **Found by:** a review.

**How it showed.** If a key was erased before some of its epochs were attested, every server asked every validator for them 43,000 times a day.

**Cause.** The search of older epochs went round and round at one pace, whatever it achieved.

**Fix.** After each lap it rests for a quarter of the time for which it has been in vain, up to 15 minutes. It does not stop, since nothing proves that no share will come back.

**Cost.** An old attestation that has long been out of reach may come up to 15 minutes later. A restart asks at once.

**Test.** `what_nobody_gives_is_asked_for_ever_more_seldom_until_something_comes`, in `crates/history/src/attesting/rests.rs`.
