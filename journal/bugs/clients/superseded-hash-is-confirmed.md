# A hash was confirmed as the last, although a final batch had a later one

**Status:** fixed.  **Found by:** the outside checker's scene `agreed`.

**How it showed.** While the anchor log was down, `tidemark agreed` gave the hash of the batch before the newest, and exited with 0.

**Cause.** Readers show only settled batches. When the last agreed hash was in one that was not settled, the clients took the batch before, and kept the word `confirmed` of the first search.
The manual had been changed to allow that, which narrowed D91.

**Fix.** That answer is now unconfirmed, in Rust, Python, TypeScript and the command. We did not teach the checker to allow one batch more, which was the other way to pass.

**Tests.** `crates/client/tests/hostile/settled.rs`, and "without an attestation, every read is one batch behind" in TypeScript.
