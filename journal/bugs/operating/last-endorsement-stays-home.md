# A founding stalled because `join` left before its endorsement was delivered

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two offline founders each completed a quorum on their own stick, and exited with 0. The two online founders waited for ever. A link that dropped at that moment did the same.

**Cause.** `join` ended once its own board had an outcome, which counted the undelivered letter.

**Fix.** While the others' endorsements are no quorum, `join` stays until the mailbox has taken its own, and fails with that cause after two minutes.
With a folder it cannot know, so it and the guide ask for one more trip.

**Cost.** One more trip.

**Test.** `crates/tidemark/tests/ceremonies/waits.rs`.
