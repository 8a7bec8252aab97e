# Validators that were not yet upgraded refused every request that named its crowd

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A new client that asked several older validators at once got none of 5,252 receipts. All were refused as `malformed`.

**Cause.** [The crowd](../load/first-fanout-multiplies-copies.md) was at first named in a query parameter, and validators refuse parameters that they do not know.

**Fix.** It is named in a header, which older validators ignore.

**Cost.** None.

**Test.** `a_fan_out_is_not_marked_sole_and_ends_with_the_first_receipt`, in `crates/client/tests/hostile/submitting.rs`.
