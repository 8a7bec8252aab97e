# Thousands of registered keys can crowd honest votes out

**Status:** fixed for this case.  **Found by:** a review, and then the simulator.

**How it showed.** A stranger with 20,000 keys sent five votes from each to every validator of four, 1.9 s before the cutoff. Of the honest timely votes, 2.1% were refused. With 2,000 keys none are.

**Cause.** The waiting room serves in order of arrival, and each of those keys sends no more than an honest one. Only the registry limits how many keys one party has.

**Fix.** With [one queue](../../one-queue.md), votes that other lanes already hold no longer count as a queue, and none of the honest ones was refused. A party with enough keys to overload the
whole mesh still takes its share of it.

**Test.** `nor_does_a_stranger_with_twenty_thousand_keys`, in `crates/sim/tests/sim/intake.rs`.

**Expected failure.** `not_even_if_those_are_more_than_the_whole_mesh_can_serve` shows what is still open.
