# Votes that were signed 30 s after the cutoff overturned a result

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** One honest validator was down, and a liar held back its lane. Two votes that it took meanwhile turned 3 to 2 into 3 to 4.

**Cause.** A batch counts the union of the agreed digests, whenever they were sealed.

**Fix.** [Troubled epochs](../../troubled-epochs.md): an epoch is stopped if a quorum of lanes closed late. Liars that delay only their digests [can still add late votes](../../troubled-epochs.md#votes-that-liars-backdate).

**Cost.** See [the design](../../troubled-epochs.md#what-it-costs).

**Test.** `a_quorum_of_lanes_that_closes_long_after_the_cutoff_gives_no_close_result`, in `crates/protocol/tests/counting/outages.rs`.
