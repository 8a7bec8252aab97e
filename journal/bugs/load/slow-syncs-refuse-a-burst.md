# On slow disks, part of a late burst was refused

**Status:** partly fixed.  **Found by:** a tester on real processes.

**How it showed.** With syncs of 300 ms, a burst 0.9 s before the cutoff got `busy` for 688 of 2,560 votes. `30db6329` refused none.

**Cause.** We lack that run's script, so this is by reading, and from a scripted desk. A key's votes beyond its first five are packed only while the lane's tail is short.
With such syncs no certificate comes before the cutoff, so they stayed at the desk. They used to get late receipts, and are refused now that [every wait is enforced](bundles-of-six-wait-unseen.md).

**Fix.** At the cutoff they are packed as far as honest peers accept a tail in spite of f liars. In a mesh of four that is 8,000 votes in bundles of 16, where it was 1,000.

**Cost.** A flood can make the closing parcels that much longer.

**What is left.** In a mesh of 25 it is only 1,800. The limit is what keeps a few keys from filling the uplinks at the cutoff.

**Tests,** in `crates/protocol/src/epoch/tests/leftovers.rs`. `a_small_mesh_packs_a_late_burst_of_large_bundles_by_the_cutoff_although_no_certificate_comes` passes. `so_does_a_mesh_of_twenty_five` is an expected failure.
