# After a rescue, hollow batches came back at one a second if there were empty ones among them

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One validator had 200 epochs back in 30 s. The others then took minutes, and made a volume for nearly every
empty batch.

**Cause.** An empty batch is whole, so each was taken alone from that validator's hollow run. That cut the hole into bits, and
each bit was searched afresh.

**Fix.** An empty batch among hollow ones is left to come with them.

**Cost.** If the hollow ones cannot be had, the empty ones come three rounds later.

**Test.** `empty_batches_among_hollow_ones_do_not_cut_a_hole_into_bits`, in `crates/protocol/src/follower/tests/holes.rs`.
