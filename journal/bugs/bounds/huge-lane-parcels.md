# One large but legal limit aborted every validator for good

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After an amendment set `lane_parcels` to 1,000,000,000, every validator aborted with an overflow, and
did so again at each start. A rescue did not help, because it keeps the limits.

**Cause.** Nothing bounded `lane_parcels` or `lead_parcels`, and three sums multiplied them in 32 bits.

**Fix.** Validators take any value over 65,536 for 65,536 (`Limits::enforced`). That also bounds what a liar's empty
parcels can cost. We did not refuse such values, because a network that has one in its history could then never start
again. Now it starts, and goes on.

**Cost.** A lane cannot have more than 65,536 parcels in an epoch. The default is 2,048.

**Test.** `the_largest_limits_that_are_allowed_stop_nobody`, in `crates/protocol/tests/eras/councils.rs`.
