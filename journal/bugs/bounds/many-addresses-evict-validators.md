# A stranger with many addresses could keep a validator from introducing itself

**Status:** fixed.  **Found by:** a review.

**How it showed.** With more addresses than slots for unproven calls, the honest call always lost.

**Cause.** Among equals the oldest call was ended, and a flood can outrun any fixed order.

**Fix.** Unless one address has over 16 calls, a random one is ended, sparing the addresses with fewer than the average.
An IPv6 /64 counts as one address.

**Cost.** Validators in one /64 share a turn. Under such a flood a call may need several tries.

**Test.** All of `crates/node/src/peers/crowds.rs`.
