# An outage strained the healthy epoch after it

**Status:** fixed.  **Found by:** an independent test of the crowd's rules.

**How it showed.** In a network of 50,000 keys, three of seven validators were frozen until 5 s before a cutoff. That epoch was stopped, as it should be. But the next was strained and withheld its results, although all had worked throughout it.

**Cause.** A [signed refusal](../../signed-refusals.md) bound its signer until the cutoff, in all of its open epochs. So the next epoch began with a step at which it had not taken votes, and missed its first slice.

**Fix.** A signature binds only in the epoch whose cutoff it is near.

**Test.** `the_epoch_after_it_is_calm`, in `crates/protocol/tests/counting/signed_refusals.rs`.
