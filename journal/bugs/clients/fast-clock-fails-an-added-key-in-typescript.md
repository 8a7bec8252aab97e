# A fast clock fails an added key's votes in TypeScript

**Status:** open.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** A TypeScript worker's clock was a minute fast, and an amendment had brought its key in. It failed with "No server proved the latest batch", before the vote's epoch. The command and a fleet got receipts.

**Cause.** `prepare`, in `submitter.ts`, looks the key up in the batch that its own clock says is the latest. That batch does not exist yet, and the look-up is not tried again.

**What could close it.** [The cure for a fast clock](fast-clock-ends-the-hold-for-good.md) would cover it. We have not built this.

**Test.** `tests/known/run fast-clock-fails-an-added-key-in-typescript` is expected to fail. CI does not run it.
