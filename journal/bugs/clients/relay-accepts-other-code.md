# A relay accepted a back-doored copy of the contract

**Status:** fixed for other code, and open for another constructor.  **Found by:** a review.

**How it showed.** A relay posted to any contract that gave the right `GENESIS()` and `FIRST_KEY()`, although it might also take forged batches.

**Cause.** It believed what the contract said of itself.

**Fix.** It has the endpoint try its own deployment, and compares the code that this returns with the contract's, less the compiler's note at the end.

**Cost.** Whoever compiled the contract with other settings must give `--code-hash`.

**What is left.** Another constructor can put a second key in storage, and then return the right code.

**Test.** "it refuses other code that gives the right answers, unless it is told that code's hash", in `contracts/test/relay.test.js`.
