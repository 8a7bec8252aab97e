# The contract keeps a batch that a rescue gave up

**Status:** open.  **Found by:** a review.

**How it shows.** A batch is anchored and attested. Then the log and every server in reach lose it, and a rescue replaces it. The contract keeps the old one, or takes it later.

**Cause.** Its attestation is still valid.

**Why it stays open.** To the contract [the new batch looks like a forged rival](../../what-cannot-be-known.md#a-rescue-is-a-choice), and taking it would give an epoch two answers.

**What to do.** Deploy another contract after such a rescue.

**Test.** "a rescued mesh's batch takes the place of one that the rescue gave up", in `contracts/test/posting.test.js`, is expected to fail.
