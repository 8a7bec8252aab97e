# A later fork took the place of an observer's proof, and could accuse an honest validator

**Status:** fixed.  **Found by:** a tester on real processes, and a review.

**How it showed.** A liar signed a fork of its own lane for a distant epoch, and was then voted out. The observer's proof against it no longer verified, and its status
page named the validator that now had that number. A real fork after a change of committee also took the place of the proof against whoever had had that number before.

**Cause.** An observer kept the latest fork for each lane's number, and checked one for any future epoch against the newest committee that it knew.

**Fix.** It keeps one for each key, and ignores those for epochs after its next batch, whose committee may yet change.

**Cost.** An observer may show a fork an epoch or two later. In an outage it shows none from the epochs that follow.

**Test.** `a_fork_does_not_evict_the_proof_against_one_who_had_that_number_before` and the next, in `crates/node/src/observer.rs`.
