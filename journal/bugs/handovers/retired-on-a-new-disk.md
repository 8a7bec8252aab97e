# A retired validator on a new disk cannot be added again

**Status:** not a bug.  **Found by:** a tester on real processes.

**How it showed.** A validator left the committee, and lost its disk. It then said `recovering` for good, and `amend sign` refused to bring it back.

**Why that is right.** It cannot know what it has signed, so it would count among the f in a new seat. The guides tell a leaver to destroy its key, and a newcomer to enrol with a new name and key.

**What changed.** `amend sign` said only that the validator was not ready. It now says what to do. That wording has no test.
