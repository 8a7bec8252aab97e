# A relay accepted a back-doored copy of the contract

**Status:** fixed.  **Found by:** a review.

**How it showed.** A relay posted to any contract that gave the right `GENESIS()` and `FIRST_KEY()`, although it might also take forged batches.

**Cause.** It believed what the contract said of itself.

**Fix.** It has the endpoint try its own deployment, and compares the code that this returns with the contract's, less the compiler's note at the end.

**Cost.** Whoever compiled the contract with other settings had to give `--code-hash`.

**What that missed.** Another constructor can put a second key in storage, and then return the right code. No call lists a contract's storage.

**What was tried.** On the branch `attempt/check-the-creation` (`47a0af90`), the relay finds the block that created the contract, and compares that transaction with its own.
That catches the second key. But it needs old state, so it refused a sound contract of 300 blocks' age on a node that keeps 128, as most do. Passing when the endpoint cannot tell would only make a forger wait.

Deploying by `CREATE2` would make the address itself the proof, but would do nothing for contracts that exist, and needs a factory that not every chain has.

**Second fix.** Only finding the block needs old state, and reading its transactions needs none. So the relay takes the block's number as `--created-in`, and searches only without it. A wrong number proves nothing,
since the transaction's sender and nonce must give the contract's address. We chose the block and not the transaction's hash, because nodes drop their index of old transactions too.

**Its cost.** A start reads one whole block, after about 25 calls if it must search. On most endpoints an existing relay needs the new flag, and says so.

**Third fix.** `--code-hash` skipped that check, since a hash of the code says nothing of the constructor. And a forger's contract has the right hash, so it needed only to have its users give the flag.
The flag is gone, and nothing skips the check. `--bytecode` gives what the operator compiled, and the relay compares with that. For a factory's `CREATE2`, the address commits to the constructor, so `--factory` and `--salt` prove it.
A factory's plain `CREATE` leaves no input in the block, and tracing it needs old state, so such a contract must be deployed again.

**Tests.** "it refuses other code that gives the right answers, unless it is given that bytecode" and the next three, in `contracts/test/relay.test.js`.
