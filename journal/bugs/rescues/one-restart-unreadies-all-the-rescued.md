# One validator's restart made all the other rescued ones fail `/readyz`

**Status:** fixed, and never released.  **Found by:** a tester on real processes.

**How it showed.** Six of seven were rescued without the one that had the only old attestations. When one of the six restarted, the other five said `recovering` for over 5 s.

**Cause.** [Our fix](rescued-vote-without-attestations.md), in `a0d90d2d`, forgot that it had asked a member if that one was down for a moment.

**Fix.** It notes how far each member has been asked. That costs nothing.

**Test.** None in this repository. The tester's script passed after the fix.
