# A relay accepted a back-doored copy of the contract

**Status:** partly fixed.  **Found by:** a review.

**How it showed.** A relay posted to any contract that gave the right `GENESIS()` and `FIRST_KEY()`, although it might also take forged batches.

**Cause.** It believed what the contract said of itself.

**Fix.** It has the endpoint try its own deployment, and compares the code that this returns with the contract's, less the compiler's note at the end.

**Cost.** Whoever compiled the contract with other settings must give `--code-hash`.

**What is left.** Another constructor can put a second key in storage, and then return the right code. No call lists a contract's storage.

**What was tried.** On the branch `attempt/check-the-creation` (`47a0af90`), the relay finds the block that created the contract, and compares that transaction with its own.
That catches the second key. But it needs old state, so it refused a sound contract of 300 blocks' age on a node that keeps 128, as most do. Passing when the endpoint cannot tell would only make a forger wait.

**Test.** "it refuses other code that gives the right answers, unless it is told that code's hash", in `contracts/test/relay.test.js`.
Beside it, "it refuses the right code from a constructor that has stored a second key" is expected to fail.
