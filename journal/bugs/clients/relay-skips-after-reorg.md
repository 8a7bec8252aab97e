# A relay never posted again what a reorganisation had taken

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Behind one URL, the node for state was slower to leave an orphaned block than the node for blocks. A handover was never posted again, nor any later batch.

**Cause.** The relay read state by a block's number, and remembered the answer under its hash.

**Fix.** It names the block by its hash, for the contract, the nonce and the balance.

**Cost.** The endpoint must follow EIP-1898.

**Test.** `tests/known/relay-skips-after-reorg.js`.
